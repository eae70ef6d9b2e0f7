# A cluster's first `apply` turned the archive off

**Fixed.** An independent check found it on real processes.

**How it showed.** `[backup]` and a hold were added on every host. The first applied file had only the hold. `apply` exited with 0, and nothing was archived any more.

**Cause.** [A file that had any edit of most hosts](first-apply-undid-an-edit-on-most-hosts.md) was taken for a copy of theirs, which meant to undo the others.

**Fix.** Such a file may now only remove a user that the hosts have added, which is why that guess was made. Any other undoing needs `--undo-host-edits`.
So does the end of a store that only the hosts' files have ever named, even if the cluster was formed with it. Every `apply` that ends an archive says so.

**Limits.** Any other edit on most hosts from before their nodes ran 0.2.1 looks like the original file, since nothing has recorded it.

**Test.** `a_first_apply_that_has_one_edit_of_most_hosts_undoes_none_of_their_others_unasked` and the next, in `crates/waybill/tests/seats/rivals.rs`.
