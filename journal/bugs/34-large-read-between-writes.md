# 34. A large read between two writes stalled its shard

**Fixed.**

**How it showed.** On links of 100 Mbit/s, four `HMGET`s with 30 MiB of fields, each between two writes of a pipeline, failed about 15 writes of other clients.

**Cause.** A read between writes goes through the log with them. Only writes are sent in paced fragments, so it went whole.

**Fix.** A read of over 2 MiB waits for the writes ahead of it, and is then read outside the log.

**Cost.** Its pipeline takes one commit more.

**Test.** `flow::a_large_read_between_two_writes_stays_out_of_the_log` in the gateway's tests.

An independent check ran the first case again on real processes. No other write failed, and the slowest took 0.18 s.
