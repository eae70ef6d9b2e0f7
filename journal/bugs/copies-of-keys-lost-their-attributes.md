# Copies of keys lost their attributes

**Fixed.** Independent checks of backups and migration found these.

| How it showed | Cause | Fix |
|---|---|---|
| Delayed and leased jobs were due at once. | A due date is a delivery date in the future, which `XPENDING` hides and `XCLAIM` does not take. | Read it from `XINFO STREAM FULL`, write it with `WB.DEFER`, and compare it. |
| An imported cache was never evicted. | Strings were written with `SET NX`, which marks a lock. | Strings are staged and renamed. `restore-keys` carries the saved mark. |
| A retry of `XADD IDMP` added a second entry. | `XCFGSET` limits were not copied. | Copy and compare them. |
| `restore-keys` reported a hash that it had not written. | "No such key" from `RENAME` counted as success, and `--persist` ignored fields. | It is an error, expired fields are counted, and `--persist` covers them. |
| A large bitmap could not be restored. | It was sent as one argument. | It is sent by `APPEND`. |
| A long list could not be imported under `unique_pushes = ["*"]`. | Its pieces were taken for re-sends. | Each piece has an `LTRIM` that trims nothing, which exempts its transaction. |

**Cost.** A job is due later by the time that its write took. A stream with leases is read whole, in one reply, to learn their dates. All of this works at level 2.

**Test.** In `crates/waybill/tests/migrating/copies.rs`: `keys_of_every_kind_behave_the_same_after_restore_keys_and_after_export_and_import`, `a_copy_is_a_lock_only_if_its_original_was` and
`restore_keys_says_which_fields_have_expired`.
