# Reads failed though their shard took writes

**Fixed in part.** Found in a run on 64 machines, with no fault.

**How it showed.** Up to 20,000 reads of a run got "no replica in reach can show that it is up to date", while one starved replica lagged by 330 ms.

**Cause.** This is from reading the code, and those reads were not traced. A replica that is behind refuses a read, and a crowded one refuses a detour. Once all had, the read waited 500 ms and failed. None was asked again, unless its lane reopened.

**Fix.** While the shard takes writes and another region's replica is in reach, the read asks them again every 100 ms, until its own deadline.
A read still fails if no replica can answer for 1.4 s, or if no other is connected within 500 ms.

**Cost.** A read that fails all the same does so after 1.4 s.

**Test.** `crates/gateway/tests/scripts/read_refused_by_all`.
