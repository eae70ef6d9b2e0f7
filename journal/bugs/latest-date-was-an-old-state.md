# The archive's latest date was an old state

**Fixed.** Found by an independent check of clocks.

**How it showed.** Wall clocks were a day ahead for 4 s. `restore` then advised that moment, and 0 of 50 later jobs came back.

**Cause.** Ranges were sorted by date.

**Fix.** They keep the order of timelines and of order time.

**Cost.** None.

**Test.** `the_latest_state_is_last_after_clocks_were_ahead` in `crates/node/src/backup/archived.rs`.
