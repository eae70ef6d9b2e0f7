# Long reads were refused on an idle node

**Fixed.** Independent checks of clients and of the core found it.

**How it showed.** Spring clears a cache with `KEYS`, and drops errors. Among 660,000 keys, at one clear a second, one in four silently did nothing. `PUBSUB CHANNELS` got `TOOCOSTLY` at 180,000 channels.

**Cause.** Long reads had a tenth of the time, as long writes have, though they run on another thread. `PUBSUB` was given the usual limit even as a long read.

**Fix.** Long reads wait only for each other, and `PUBSUB` gets their limit.

**Cost.** They can keep one core of a node busy.

**Tests.** `long_reads_in_a_row_are_all_answered` in the simulator, and `a_long_read_lists_very_many_channels` in `crates/machine`.
