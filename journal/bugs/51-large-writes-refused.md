# 51. Writes of 4 to 16 MB are refused for ever on lossy links

**Open.** No fix has been attempted yet.

**How it showed.** At 1% loss, a `SET` of 8 MB got `TRYAGAIN` at every try. A new cluster's first write of 4 MB can fail with no loss. Under `WB.HOLD` they succeed.

**Cause.** An upload has 1.25 s, its fragments go over TCP, and a retry begins again from nothing.

**Fix.** None is known. A longer deadline is no fix, since stock clients would then send the write again.

**Test.** `known_bug_51_a_write_of_8_mb_succeeds_within_five_tries`, in `crates/sim/tests/cluster/known_bugs.rs`, is expected to fail.
