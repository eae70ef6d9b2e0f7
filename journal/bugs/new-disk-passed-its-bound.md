# The disk passed its bound by a few segments

**Fixed.**

**How it showed.** On a starved machine, `writers_that_outrun_checkpoints_are_slowed_even_with_a_peer_away` failed now and then. We saw it 3 KB over a bound of 62 MB, and listed the files at the fullest moment of further runs.

**Cause.** Two things took room that nothing counted. A starved replica logs large frames, which fill the log with few segments, so spares were left beside a full log. And a gateway whose lane is sealed sends its writes again,
so checkpoints stored them twice, while the log made way for only a third of its limit.

The test had a fault of its own too. It ignored an `UNKNOWN` while it built its list, and then waited in vain for the list's full size.

**Fix.** For each segment's worth by which the log's files grow, a spare is removed. The log makes way for up to half of its limit, which is the most that still lets a full log force a checkpoint.
The test repeats each push under `WB.ONCE`, and names the files if it fails. Its bound and its load are the same.

It failed once more, 380 KB over, beside a checkpoint that restated 2 MB. That was a push of 1 MB from the building of the list, which had been sent twice. The log was given room for the data's growth,
although that checkpoint already held those bytes. What a checkpoint restates beyond half of the limit is now taken from that room. The test was wrong too: the bound needs under 256 KiB in flight, and no rule
could keep it beside three copies of such a push. It now builds the same list with as much in flight as its writers have. Its bound and its writers are the same.

**Cost.** While the writes in flight are over an eighth of `log_size`, writers that outrun checkpoints are slowed by up to a quarter more. Copies that are sent again count as writes in flight.

**Test.** `a_full_log_of_large_writes_keeps_to_its_size_beside_the_spares_of_small_ones` in `crates/store/tests/checkpoints.rs`, and `the_log_makes_room_for_writes_in_flight_that_were_sent_twice` and `growth_that_the_last_checkpoint_already_stores_earns_the_log_no_room` in `crates/host/src/storage/budget.rs`.
