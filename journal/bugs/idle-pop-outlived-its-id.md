# A worker on an idle queue got the error of an old retry

**Fixed.** Found by an independent check of [the limit on retries](retry-outlived-its-first-try.md), which had caused it.

**How it showed.** A worker sent `WB.ONCE id BLPOP q 0` with a socket timeout of 5 s, and retried with the same id. With no fault, it got a final error after 306 s.

**Cause.** A try that parks shows that the earlier ones left no reply to repeat. The node meant to count from that try, but kept the date of the first.

**Fix.** A try that has parked clears the note of the earlier ones.

**Cost.** None.

**Test.** `a_pop_whose_tries_all_park_may_keep_its_id_for_ever` in `crates/gateway/tests/pipelines/resends.rs`.
