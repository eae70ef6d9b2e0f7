# A restored node, or one with a damaged file, let removed users in

**Fixed.** Found by an independent review of the code, and by independent tests of the operator's tools and of recovery.

**How it showed.** In four ways, a node went by its host's old cluster file. A removed admin then logged in, or nobody needed a password.

- A `backup` that was killed at its last step left a finished-looking folder without `applied`.
- `recover` never wrote `applied`.
- `restore` saved the applied file after it had put the data in place, so a kill in between left data without users.
- One flipped bit in `news` made the node ignore that file.

**Cause.** The applied file was an afterthought to each of these, and its absence meant "nothing was ever applied". Only a node with empty shards waited for its peers before it took logins.

**Fix.** Both commands write it before the folder gets its name, and each shard's header states its revision, so `restore` notices if it has been lost since.
`restore` saves it [in one step with the data](restore-could-not-be-interrupted.md), and beside running shards it also saves what those have told it.
`news` has a copy. A node whose `news` is damaged, or older than the revision in the folder's identity, takes no login until it has heard its peers. A marker keeps that so through restarts.

**Cost.** Each change of the news is written twice. Release 0.2.1 does not write the copy, which is why even a sound copy does not end the wait.
A backup of 0.2.1 that was killed before it began its last two files still looks like one of 0.2.0.

**Tests.** `crates/waybill/tests/disks/interrupted.rs`, and `a_node_that_has_lost_its_news_takes_no_login_until_it_has_heard_its_peers` in `crates/waybill/tests/seats/access.rs`.
