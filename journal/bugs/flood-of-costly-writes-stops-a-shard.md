# A second of ordinary commands stopped a shard for ten

**Fixed** from level 3. An independent check of size and load found it.

**How it showed.** 2,000 workers each sent one `LREM` on a list of a million items. Pops of another list failed for 11 s.

**Cause.** Work was bounded for each envelope, at 36 ms, but each lane appends one every few milliseconds. Only requests of over 48 ms were rationed by time.

**Fix.** `state/debt.rs`: what an op does beyond 0.1 ms is a debt that order time pays at half its rate. While that is high, the kinds of op that ran it up are put off.

**Options.** One debt for all ops would starve a library's scripts behind a flood, and would cap ordinary throughput by prices that are only estimates. A trial of 0.25 ms for
each op that is put off would itself take half a second in each round of 2,000 retries. So blame is kept by kind. The copy of a long string that only a snapshot makes necessary is left out, or
`SETBIT` on a large bitmap would be throttled for work that it seldom does.

**Cost.** Costly writes get half of a shard's time as the meter counts it. In the same burst the other list now waited 0.5 s at most, and 203 of the `LREM`s were answered in time.

**Test.** `a_flood_of_costly_requests_gets_half_of_the_time_and_puts_no_other_kind_off` in `crates/machine`.
