# 26. The ledger had no bound

**Fixed.** The bound has since changed to [stop only the keys that have filled it](../ledger-keeps-facts.md#a-full-ledger).

**How it showed.** Workers left without reading their pops from a list of under 1 MiB with a key of 4,000 bytes. The ledger grew to 1,015 MiB on every replica, against a hard limit of 50.

**Cause.** An entry takes far more than a small item, and entries are made by settlements and chores, which no meter sees and which cannot refuse.

**Fix.** The pop is refused instead. While the kept entries and all that the open receipts could add are over the hard limit, a request that would hand out an item is rolled back with one error, which `WB.ONCE` does not remember.
Receipts are counted with their keys and items, as they are made. A fast consumer keeps seconds of them open, so 160 MiB are free while the kept entries are few. `status` says `ledger-full`, and what to do.

An independent check filled the ledger and tried every kind of pop, blocked and under `WB.ONCE`, then a restart, a backup and a restore, and requeued everything. Nothing was lost. With 237 MiB of entries, a replica's memory peaked at 800 MiB.
It found that, with no fault, the refusal of a fast consumer's script put its open receipts in doubt, which filled the ledger for good. Such a refusal is now no sign of a failure, but for the items that the request itself has.
`status` also said nothing while open receipts alone got pops refused.

**Cost.** A shard whose ledger is full refuses pops until entries are settled or the limit is raised. The ledger can pass the hard limit by 160 MiB and one request. A shard with a very small `max_memory` refuses scripts
that take more than about 200,000 items a second.

**Test.** `a_full_ledger_lets_nothing_be_taken_until_entries_are_settled` and `open_receipts_count_towards_the_ledgers_bound` in `crates/machine/src/state/tests/listing.rs`, and
`a_ledger_that_fills_its_shard_is_named_before_the_memory` and the one before it in `crates/monitor/tests/findings.rs`, and `crates/gateway/tests/pipelines/full_ledger.rs`.
