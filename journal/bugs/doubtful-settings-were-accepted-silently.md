# Settings that could not have been meant were accepted silently

**Fixed.**

- **Found by** an independent test of leased and delayed jobs.
- **How it showed.** `log_every = "1M"` is a month, so no write was archived, with `HEALTHY`. `keep = "6m"` beside hourly snapshots was accepted too. A pattern with a comma or a last space matched nothing.
- **Cause.** Each value was checked alone, and only for whether it could be read.
- **Fix.** `init`, `apply`, `serve` and `local up` refuse such a value by name if it is new. A node still starts on one, and `status` raises `doubtful-setting`. A time is told from a size by what else the setting accepts, so later settings need no list.
- **Cost.** A new pattern for names with a comma must write it as `[,]`.
- **Test.** `cluster`'s `doubtful` tests, and `seats::applying::a_doubtful_value_is_refused_if_it_is_new_and_raises_a_finding_if_it_is_stored`.
