# The HTTP port decided which nodes were restored, and backups missed the applied file

**Fixed.** We found the first by reading. An independent check of the operator's tools found the second.

**How it showed.** A wrong answer to `/news` made `restore` call a holder a spare, and exit with 0. And `backup`, run for a node that had missed an `apply` or away from its folder, saved an old cluster file or none. After a restore onto empty disks, a removed user logged in again.

**Cause.** Subcommands that act as a node took the holders from a port with no TLS, and the file only from that node's folder.

**Fix.** They ask for the news on peer links, with the node's certificate, and merge that of two regions with what the node has saved. Release 0.2 answers the same request.

A damaged `applied` also stopped `restore` on nodes that had saved a file of their own. Those now warn and go on, and the others say what to do.

**Test.** `what_an_http_port_says_of_holders_does_not_decide_a_restore` and the next, in `crates/waybill/tests/seats/access.rs`.
