# The sweep fell behind, filling a shard and delaying invalidations

**Fixed**, the sweep's pace from level 3. Independent checks of commands and of clients found it.

**How it showed.** At 140,000 short-lived keys a second, a shard answered `OOM` while 85% of its keys were dead. When 500,000 keys ended together, a cache served another ended key for 3.4 s.

**Cause.** An envelope freed 512 keys, however many it wrote, and only the sweep told caches of an expiry.

**Fix.** An envelope frees more keys than the last can have written, and one more for each 2 µs since then. On a busy machine that pace took all the time, and delayed writes by 0.9 s for 500,000 keys. So it falls to a quarter once the sweep is a second behind. A replica whose sweep is behind asks for envelopes at once. It keeps its followed keys in the order of their ends, and invalidates them without the sweep.

**Cost.** The sweep can take all of a shard's time for a second, and followed keys take up to three times the memory. Nothing but the sweep knows a prefix's keys, so while that is over 0.1 s behind, nodes with `BCAST` clients are told to forget everything. A first fix told all nodes so, again and again.

**Still open.** `expired` comes only from the sweep. Behind 500,000 keys on that machine it was about 3 s late. Sending it sooner would need a replicated mark on each reported key, which costs as much as freeing it.

**Tests.** `expired_keys_are_freed_as_fast_as_they_are_written` in `crates/machine`, and `a_reader_does_not_wait_for_the_sweep_of_very_many_other_keys` in the simulator.
