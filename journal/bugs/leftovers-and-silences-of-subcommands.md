# Five small faults of the operator's tools

**Fixed.** Independent checks of those tools found them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cluster's first `apply` undid an edit on a host unasked. | A node compares its file with the last edition, and there was none. | `apply` compares each host's file with the one that most have. An edit on most hosts took [a second fix](first-apply-undid-an-edit-on-most-hosts.md). | `a_clusters_first_apply_undoes_no_edit_on_a_host_unasked` |
| The objects of a shard that a restore had dropped were kept for ever. | Only shards that the file had removed were pruned. | The lowest shard also lists the cluster's folder, at one more request for each pruning. | `the_objects_of_a_shard_that_the_file_has_never_had_are_pruned` |
| A spool stayed on disk once `[backup]` was taken out. | Only an archiver deleted its files. | A replica with no archive deletes them. | `a_node_with_no_archive_keeps_no_spool` |
| `restart` of a banned node did nothing, and exited with 0. | It was not asked, and so was not silent. | It exits with 1. | `a_seat_does_not_go_back_to_a_banned_node` |
| An `apply` that swapped two of a node's ports said only "cannot listen". | The old ports stay open until a restart. | It is still refused, since clients would be sent to the wrong service. The message gives the steps. | |
