# The waiters of streams took quadratic work

**Fixed**, the backlog at every level and the rest from level 3. Independent checks of commands and of levels found it.

**How it showed.** One entry for 5,000 waiting groups got most of their `XACK`s an error. A transaction that changed two awaited streams in turn, and a `FLUSHDB` under 200,000 awaited streams, each stopped a shard for over 40 s.

**Cause.** Every change of a stream had the lines of all its groups looked at, and only changes in a row were merged. No budget stopped those looks. The backlog of wakings was searched for each stream added.

**Fix.** `state/stirred.rs`. A change of a group stirs only that group, other edits stir nobody, each stream is stirred once for a request, and a look at all lines needs the budget. The backlog has an index.

**Cost.** An alarm can ring early, in vain.

**Tests.** The three that use `with_waiting_groups` in `crates/machine/src/state/tests/pricing.rs`.
