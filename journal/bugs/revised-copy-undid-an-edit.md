# A copy that was revised twice undid another admin's edit

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** One admin ran `add-shards` twice, and another removed a user meanwhile. The first one's `apply` exited with 0, and the user could log in again.

**Cause.** Any file with the next `revision` passed for an edit of the present one, and each `add-shards` raised that number.

**Fix.** A file that has an `edition` must have that of the file in force, whatever its revision. `add-shards` and `remove-shards` give one to a file that has none. A file with no `edition` may still be numbered by hand.

**Test.** `a_copy_that_was_revised_twice_undoes_no_other_edit` in `crates/waybill/tests/seats/rivals.rs`.
