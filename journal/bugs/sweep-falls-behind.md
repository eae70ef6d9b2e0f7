# The sweep fell behind, filling a shard and delaying invalidations

**Fixed**, the sweep's pace from level 3. Independent checks of commands and of clients found it.

**How it showed.** At 140,000 short-lived keys a second, a shard answered `OOM` while 85% of its keys were dead. When 500,000 keys ended together, a cache served another ended key for 3.4 s.

**Cause.** An envelope freed 512 keys, however many it wrote, and only the sweep told caches of an expiry.

**Fix.** An envelope frees more keys than the last can have written, and one more for each 2 µs since then. A replica whose sweep is behind asks for envelopes at once. While it is over 0.1 s behind, it tells its caches to forget everything.

**Cost.** The sweep can take about half of a shard's time, and a mass expiry empties clients' caches. An index of followed keys by their ends would spare them, but would miss `BCAST` clients.

**Tests.** `expired_keys_are_freed_as_fast_as_they_are_written` in `crates/machine`, and `a_reader_does_not_wait_for_the_sweep_of_very_many_other_keys` in the simulator.
