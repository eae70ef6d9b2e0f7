# `INFO` stood still on a starved node

**Fixed.** Found by an independent check under heavy load.

**How it showed.** `INFO` showed an old limit for up to 6.5 s after `CONFIG GET` had the new one.

**Cause.** A sample that took over a second was thrown away, and another was asked for.

**Fix.** Every sample is published, however late it is.

**Cost.** None.

**Test.** `info_shows_a_sample_that_comes_late` in `crates/node/src/http/reporter.rs`.
