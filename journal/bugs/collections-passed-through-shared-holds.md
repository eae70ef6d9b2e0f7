# Collections passed through shared holds

**Found by** an independent check of requests across shards.

**How it showed.** Two `RENAME`s onto a list with waiting pops lost the first job. A deleted list still gave `CROSSSLOT`. `XREAD BLOCK $` gave old entries after a `RENAME`.

**Cause.** A second request shared the hold, and worked on a value that the holder had not stored yet.

**Fix.** At level 3 no hold is shared on a key that has waiters or would be withheld, and the decider takes no collection as a guest. A blocking read waits for the release.

**Cost.** Such requests take turns.

**Test.** `each_list_that_is_renamed_reaches_a_waiting_pop`, `a_list_that_has_been_deleted_is_no_obstacle` and `a_blocking_read_begins_at_the_end_of_a_stream_that_has_just_been_renamed`.
