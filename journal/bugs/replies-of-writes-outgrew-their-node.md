# Unread replies of writes took a node to 3.5 GB

**Found by** reading what [the fix for reads](replies-outgrew-their-node.md) had left.

**How it showed.** 4,000 clients each sent `GETEX` of one value of 1 MB, and did not read. Their node peaked at 3,493 MiB.

**Cause.** A write's reply cannot be dropped and asked for again. Past the node's 1 GiB, only a connection with over 1 MiB was closed at once, and the others after 10 s.

**Fix.** Past that bound the node closes the clients that have read nothing for longest, until it is within the bound. The same run peaks at 1,171 MiB.

**Cost.** Such a client has less than 10 s. Its unwritten pops go back to their lists, as after any broken connection.

**Test.** `pipelines::memory::unread_replies_of_writes_stay_within_the_bound_and_a_reader_gets_its_own` in the gateway.

**Slow readers.** On a node with no room, clients read replies of 15 MB for 35 s. None of 19 that read 200 kB a second was closed as stuck, but 9 of 19 at 100 kB were, and 14 of 20 at 30.
A full socket takes more only when a third of its buffer is free. `TCP_NOTSENT_LOWAT` would show their progress, but would limit every fast reader in each turn, and we did not try it.
