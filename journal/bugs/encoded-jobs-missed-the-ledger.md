# Jobs that a script returned as JSON missed the ledger

**Fixed.** Found by an independent check of the ledger.

**How it showed.** A script read jobs, removed them, and returned `cjson.encode(jobs)`. Its worker died with the reply unread, and nothing was listed. So it was with `LRANGE` and `EXPIRE key 0` in a transaction.

**Cause.** A removed item counted as returned only if it was a whole string of the reply, or had been popped. An expiry in the past was not noted as a removal.

**Fix.** From level 3, a string of the reply that no command gave to the script counts for every item that the script read and removed. For a string or field it must be long enough to hold that.
To count *any* string, as for pops, would list the old entries that queue libraries trim as they return the next job. To search the reply for the item fails on escapes. A past expiry is noted as `DEL` is.

**Cost.** A short hash for each string that a script reads. A script that discards items and returns a text of its own has them listed if that reply is lost.

**Test.** The first two tests of `crates/machine/src/state/tests/removing.rs`.
