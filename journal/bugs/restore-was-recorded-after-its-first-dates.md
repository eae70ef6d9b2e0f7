# A restore was recorded after its first dates

**Problem.** `one_host_without_the_table_does_not_end_a_restored_clusters_archive` failed once under the load of the whole suite, and its output was lost.

**How it was traced.** It passed 48 runs, twelve at a time. With 72 processes on two cores, 3 of 36 runs failed, but only in the set-up, whose `apply` timed out.
The times of the objects in a store then showed a race. The nodes' records of the restore came between 22.17 and 22.44 s, and the first uploads at 22.29 s.
One thread wrote the record, behind the applied file and after a poll of 0.2 s, while another uploaded the data. So `backups` could list the restored cluster's dates without saying that it had been restored, which is the test's last assertion.
This is the likeliest cause of that failure, and is not proved to be it.

**Fix.** An upload of the lowest shard writes the record as it opens the store. No date can be restored without that shard.
The new test keeps the other thread from getting there, and so fails every time without the fix.

Making the test wait would have hidden that a crash at that moment leaves the dates with no record for good.
