# `apply` overlooked edits on the hosts

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** After the latest file was edited on the hosts and reloaded, `apply` of the proper file said "in force already", and changed nothing. Any other edit undid the hosts' in silence.

**Cause.** An edited copy keeps its `edition`, and `apply` believed that, on the word of one node.

**Fix.** Each node compares its own file and the new one with the edition that they share, and names the settings that would be put back. A new edit is then refused without `--undo-host-edits`, and the unchanged file is applied again.
We rejected comparing checksums, since paths differ by host, and a checksum cannot tell whether the new file has the host's edit too. Before a cluster's first `apply` there is no shared edition, so that one [needs another base](first-apply-undid-an-edit-on-most-hosts.md).

**Test.** `an_edit_on_a_host_is_neither_overlooked_nor_undone_unasked` in `crates/waybill/tests/seats/rivals.rs`.

**A wrong first fix.** At first the unchanged file was applied again without the checks of an edit. An independent check of the fixes saw it remove the admin who ran it, whom an edit on the hosts had added.
It now has the same checks. `the_unchanged_file_does_not_lock_out_an_admin_that_was_added_on_the_hosts` in `crates/waybill/tests/seats/access.rs` shows it.
