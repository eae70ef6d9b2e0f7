# A blocked pop that timed out just after its slot had moved could be passed by a later one

**Fixed.**

**How it showed.** At `10c3d409`, `waybill-sim cluster --weather calm --only --moves --redirects` failed seeds 177, 218, 221 and 228 of the first 270. A `BLPOP` got the second job of its list,
and one that had parked 0.6 s later got the first. Nothing was lost, and no job was given twice.

**Cause.** For 0.7 s after a hand-over, jobs are [kept](55-move-reorders-blocked-pops.md) for the pops that have yet to come back. A pop whose timeout passes behind such a place can neither take a job nor be told nil.
So the shard withdrew it, and its gateway sent it again. It was out of the line for a commit each time, and if the kept place lapsed then, the pop behind it was served first.

**Fix.** Such a pop stays parked. It takes a job if its turn comes, and the shard's chores tell it nil once its lists are empty, with no further word from its gateway.
The cancel says how long it may stay, which is within its client's deadline, and no renewal extends that. So it still does nothing after its client has been told `UNKNOWN`.
The same holds for a pop that times out while a push wakes more pops than one envelope can.

**Cost.** It changes what a log means. A timeout takes 12 more bytes of the log, and a parked pop has a new tagged field.

**Test.** `a_pop_that_times_out_behind_a_kept_place_is_not_passed` and `such_a_pop_gets_its_nil_once_the_job_is_gone` in `crates/sim/tests/cluster/kept_places.rs`, and
`a_pop_that_times_out_behind_others_stays_only_as_long_as_its_first_cancel_allows` in `crates/machine/src/state/tests.rs`.
An independent check saw the first of these fail without the fix. The second passes either way, and guards only against a pop that stays for ever. The audit's `line` profile found no pop passed in 3,434.
