# A cluster's first `apply` undid an edit that was made on most hosts

**Fixed**, and [later](first-apply-turned-the-archive-off.md) also for a file that has some of those edits. It was left over from [an earlier fix](leftovers-and-silences-of-subcommands.md).

**How it showed.** A setting was changed on three hosts of four, or on all. The first `apply` of a file without it put it back in silence. A file that had it was refused, because of the fourth host.

**Cause.** With no edition to compare with, the file that most hosts had passed for the original.

**Fix.** Until there is an edition, each node keeps its host's file as it first saw that revision, as `original` in its data folder. `apply` compares with the original that most nodes have.
A higher revision replaces the copy, or the removal of a shard that had been added on the hosts would count as undoing an edit.

**A wrong first fix.** It refused every such file. But users had been added on all hosts, and a first `apply` of a copy of that file then could not remove one of them. So a file that has any edit of most hosts counts as a copy of theirs.

An independent check then brought back a removed user with a file that merely had a third value for one edited setting. Now only the same value counts, and no file gives a user back what it had unasked.
`a_first_file_is_no_copy_by_another_value_and_never_means_a_removed_user` shows both.

**Limits.** Such a file undoes their other edits unasked. An edit on most hosts from before their nodes first ran this release looks like the original. Nothing has recorded it.

**Test.** `a_clusters_first_apply_undoes_no_edit_on_most_hosts_unasked` and the three after it, in `crates/waybill/tests/seats/rivals.rs`.
