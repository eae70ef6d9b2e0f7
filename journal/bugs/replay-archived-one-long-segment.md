# A restart archived its log again as one long segment

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** After `upgrade --finish` and a restart, release 0.2 could not read dates that it had archived itself. During an outage of the store, each restart also spooled the same log again.

**Cause.** A replay cannot tell idle times, so it ended no segment at the multiples of `log_every`. The long one had the level of its end, and took the place of those within it. The spool knew a segment only by its exact ends.

**Fix.** A replay ends a segment at the first envelope that makes it longer than `log_every`. The backlog ignores one that its files already cover.

**Test.** `a_replayed_log_is_cut_into_segments_too` in `crates/sim/tests/cluster/archive.rs`.
