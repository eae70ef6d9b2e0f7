# GLIDE discarded the pops that it had kept while it reconnected

**Fixed for a node's restart, and for a connection that the node has seen break.** Found by an independent test of the clients.

**How it showed.** GLIDE popped 20 times a second, with the manual's settings, while its node was away for 7 s. Three such restarts lost 10 to 20 jobs, which were in no ledger.

**Cause.** GLIDE keeps requests while it reconnects, and their timeouts run meanwhile. One that is sent within a commit of its timeout is run, and its reply is discarded. The node counts from the arrival, and so finds the reply prompt.

**Fix.** For 30 s from a restarted node's first connection, the pops that GLIDE sends within 250 ms of its handshake count as late. That is a guess, and it only adds entries.

**After an outage of the network.** We had thought that such a reconnection looks like a program that has just started. But the node has seen the old connection reset or time out, which a program that ends does not cause.
So the same 30 s begin with that host's next connection. In three outages of 7 s, with a reset on both sides, 10 jobs had been nowhere and 9 listed. Now none is nowhere, and 320 are listed.

**What is left.** A proxy may end the old connection cleanly, or send the new one to another node, and a firewall may reset only the client's side. The node then sees just what it sees of a program that starts.
To list those first pops would give an entry to every GLIDE worker at each start, with no fault. Leases cover that case.

**Cost.** All the pops that GLIDE had kept are listed, though most reach their callers: 314 in the same three restarts.

**Test.** `a_pop_that_glide_may_have_kept_through_a_restart_is_late`, and the two that follow it.
