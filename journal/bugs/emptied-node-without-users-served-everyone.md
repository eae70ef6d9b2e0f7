# An emptied node whose own file had no users served everyone

**Fixed.** We found it by reading, after an independent check had logged in as a removed user at such a node.

**How it showed.** Users were added with `apply`, so the hosts' files had none. A node lost its folder and started while it was cut off. Every client was an admin there until the node heard of the users, which can be after it has reached the shards.

**Cause.** A node with an empty disk put off only logins, and with no users there are none.

**Fix.** Such a node dials no replica and relays no request until half the replicas of some shard have told it the file. To its clients that is a cut, so holds and errors are as ever. If the file has users, it restarts, and so nothing that a stranger has queued can run.
Refusing commands at once was simpler, but would have broken holds in clusters that really have no users. A folder that `form` or `restore` has just filled does not wait, so that `excuse` works there.

**Cost.** An emptied node that is cut off opens its client port 3 s later.

**Test.** `an_emptied_node_whose_own_file_has_no_users_does_nothing_for_strangers` in `crates/waybill/tests/seats/access.rs`.
