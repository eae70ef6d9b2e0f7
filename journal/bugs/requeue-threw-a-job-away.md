# A requeue threw away a job whose place a newer value had

**Fixed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** A string and a hash field were in the ledger, and newer values had their names. `unclaimed --requeue` wrote neither, deleted both entries and exited with 0. `history --put-back` then refused them as put back before.
- **Cause.** The reply 0 of `SETNX` and `HSETNX` counted as success.
- **Fix.** From level 4 that reply is an error, which keeps the entry, notes nothing and frees the `WB.ONCE` id. Both subcommands also look first, which covers the earlier levels but for a race.
- **Test.** `a_field_or_a_string_whose_place_is_taken_stays_in_the_ledger_and_can_be_put_back_later` in `machine`, and `history::ledger::a_job_whose_place_a_newer_value_has_stays_until_that_is_free`.
