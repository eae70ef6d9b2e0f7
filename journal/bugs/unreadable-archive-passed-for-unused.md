# An archive that could not be read passed for an unused one

**Fixed.** Found by an independent review of the code.

**How it showed.** A rehearsed restore wrote to the archive of a running cluster, whose latest dates were then refused. The list of machines in the archive had since closed that case.
It stayed open for a plan that names the archive, and for a host's file that names a former store.

A second independent test found it open for any archive of release 0.2.1, which has no such list. The copy then listed its own machines there, and so locked the original out after its upgrade.

**Cause.** Three silences counted as "nobody writes there": a listing that failed, a quiet 64 s although `log_every` was longer, and a list of machines that could not be read.
The watch also followed only the dates that all shards had, so one shard that was down made the others look idle.

**Fix.** `check_unused` succeeds only if it has seen the cluster's objects, and no shard has added one by the time that it was overdue. A plan admits a node to an archive only after reading whose it is.
For an archive with no list, `restore` goes by the addresses in its applied file, and then by `check_unused`. Where doubt remains it leaves a note in the data folder, which keeps the node out.

**Cost.** With a `log_every` of over a minute, a replacement on other machines waits until a segment is overdue, or is restored without the archive at first.
A cluster that runs, but cannot reach its store, still looks stopped.

**Tests.** `an_archive_that_cannot_be_read_is_not_taken_for_an_unused_one` and `a_copy_keeps_out_of_an_archive_that_lists_no_machines_as_that_of_release_0_2` in `crates/waybill/tests/seats/rehearsing.rs`.

A node that has data is taken for one of the archive's own cluster, unless that note keeps it out. The first fix forgot the note, so a second rehearsal on the same machines got in.
Machines that have run a cluster of the same name, made by `form`, still pass for the owners of an archive of 0.2 that has no applied file.
