# 35. A removed user kept its access, and `status` said HEALTHY

**Fixed.**

**How it showed.** A new cluster file replaced a user whose password had leaked, and the new hash was pasted short. `waybill status --config` passed the file.
The nodes refused the reload and said so only in their logs, so the old password still logged in.

**Cause.** Only nodes checked hashes, and nothing kept the outcome of a reload.

**Fix.** A start, a reload and `status` all read the file through `load_cluster_file`. A reload can still fail for a reason that only its node sees. So each node reports whether
its last reload was refused. That is the critical finding `reload-refused`, the metric `waybill_reload_refused` and a critical alert. The reason stays in the log, since it may quote the file.

A node that was never told to reload kept the user too. Each node now reports a digest of its users, and `status` warns of `other-users` where that is not its file's. An alert fires when the nodes' digests differ.

**Cost.** `status` exits with 3 on a file with a damaged hash. The finding stays until a reload succeeds or the node restarts.

**Test.** `a_refused_reload_is_critical_until_one_succeeds` and `status_names_the_nodes_that_keep_a_removed_user`, in `crates/waybill/tests/deploying.rs`.

An independent check read the digest's code and ran the second test ten times, and found nothing.
