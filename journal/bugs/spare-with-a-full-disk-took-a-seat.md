# A spare with a full disk took a seat ahead of a sound one

**Fixed.** A disk that hangs or has too little room for the shard [followed later](hung-or-small-spare-took-a-seat.md).

- **Found by** an independent test of the operator's tools, before the release.
- **How it showed.** The spare was appointed, and exited with "No space left on device". The seat stayed empty for a second `replace_after`, and `drain` stopped a sound holder for it.
- **Cause.** A spare copies shards only to memory, and never looked at its disk.
- **Fix.** It writes and syncs a small file every 2 s. While that fails, or under 8 MiB are free, it leaves the seats to other spares and gives that as its hindrance.
- **Cost.** One sync every 2 s on an idle spare.
- **Test.** `seats::vacating::a_spare_whose_disk_takes_no_write_leaves_the_seat_to_another`.
