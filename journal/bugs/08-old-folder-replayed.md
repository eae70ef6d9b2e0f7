# 08. A data folder of an older build was replayed with a new meaning

**Fixed.**

**How it showed.** An old build ran half of a script, and then popped a job. A build that refuses such a script whole replayed that
folder, and handed the job out again.

**Cause.** A log holds commands and not results. Their meaning had changed several times, but the store's `FORMAT` and the links'
`VERSION` were still 1, and the store read every format up to its own.

**Fix.** Both are raised, and the store reads no other format. It checks the format before it looks for damage, since a young folder of format 1
has no manifest, and before it makes a lock file. A backup holds a state and no log, so backups of `3a93944a` are still read. New backups have a new
format number, because an older build would drop the fields that it lacks.

**Cost.** The upgrade cannot be rolled. The cluster stops, and [a backup carries its data over](../../CHANGELOG.md). We did that with eight nodes of
`3a93944a`: the keys, the ledger, the `WB.ONCE` ids and the scripts arrived, and each build refused the other's folders and nodes.

**Test.** `crates/waybill/tests/disks/formats.rs` has a folder and a backup of that build. `a_settled_format_keeps_its_meaning`, in
`crates/machine/tests/frozen`, fails if the frozen replies change and the format does not.

**Checked.** An independent check followed the changelog's steps with a cluster and with `waybill serve`, and went back to the old build. All the data arrived. The steps did not say that short passwords must be replaced first, and now do.
