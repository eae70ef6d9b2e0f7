# `waybill lost` read only the latest 250,000 takes

**Fixed.** Found by an independent check of job queues.

**How it showed.** It said "0 lost" and exited with 0, once 300,000 jobs had followed the lost one. A restart cleared the alarm in the same way.

**Cause.** A shard answers in pages, and `Watch` asked only for the first.

**Fix.** It reads every page.

**Cost.** Memory for every take in the time that is asked about, which the size of the history bounds.

**Test.** `takes_are_read_to_their_last_page` in `crates/host/src/history/lost.rs`.
