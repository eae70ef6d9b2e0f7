# A restore through old disks took the wrong writes

Default seed 473 restored a shard to a time just after it had started from old disks, and got a state that the shard never had.

A link says how many envelopes of the earlier timeline the shard had, and a restore replayed that many. That assumes that the old disks hold a prefix of the order. Disks that are copied amid writes need not:
one lane's envelope was on no disk yet, while a later one of another lane was. The shard went on with the later one alone. The restore took the earlier one in its place, and replayed the new timeline on top of that.

| Option | |
|---|---|
| A link names each lane's last envelope, and the restore skips the others | It would give the right state, but archived entries have no seq, so it needs a new format. |
| No link after any start from disks without their note | A power cut everywhere would then leave a gap, which links are there to prevent. |
| **The restore checks that the last envelope which it has replayed has the link's time** | It works on existing archives. The times up to the shard's next snapshot are refused with a clear error. |

The check misses a shard that lacks one envelope, and has another which the earlier timeline had sealed off, if the counts and the last times then agree.

Test: `a_restore_through_old_disks_that_lacked_an_earlier_write_is_refused_and_not_wrong`.
