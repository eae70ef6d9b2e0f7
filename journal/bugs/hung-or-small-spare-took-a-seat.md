# A spare whose disk hung or was too small took a seat

**Fixed.** It was left over from [the full disk](spare-with-a-full-disk-took-a-seat.md).

- **How it showed.** The spare was appointed and never settled, so the seat stayed empty for a second `replace_after`.
- **Cause.** A trial write that never ended left the last good one standing, and the trial asked for only 8 MiB.
- **Fix.** The spare's state machine now orders the trials. It takes a seat only after one has succeeded that began since the seat fell due. A trial that lasts for 3 s counts as a failure.
  Once it has copied, it compares the copies' size with the free room, and otherwise leaves the seat to the next spare. After a minute it copies anew, since at first it went by its old copy even when the shard had been emptied.
- **Cost.** None in time, since the trial runs during the round in which the spare waits for the others. A disk that hangs in the last 5 s of a long copy is still appointed, like one that hangs just afterwards.
- **Test.** `a_spare_whose_disk_has_just_hung_or_is_too_small_leaves_the_seat_to_another` and the next, in the simulator's `spares`.
