# A balancer closed new connections in a cut, even under a hold

**Fixed.** Found by an independent test of the clients.

**How it showed.** Sidekiq ran as its page says, behind our HAProxy file, and its region was cut off for 12 s. A job that failed meanwhile needed a new connection to write its retry. HAProxy closed that, and the job was gone: 1 of 10.

**Cause.** There were two. The HAProxy file and the Helm chart checked `/ready`, which every node of a cut-off region fails. The manual's remedy was `/ready/reads`, and with it the job was still lost.
That check needed a witness's proof of the time, which no clock in such a region has after a few seconds. So it turned to 503 as soon as any client sent a read that may not be stale. Its test had an idle region.

**Fix.** Both files check `/ready/reads`. That now fails for want of a witness only if the node's neighbours do not answer at all.
Our first rule went by when a neighbour had last answered, and failed its test once. By reading, a neighbour whose clock still has its proof answers once and is not asked again, so it seemed silent. Now it must owe an answer.
A second tier of servers in HAProxy would have kept `/ready` first, but it lists every node twice, and Kubernetes has nothing like it.

**Tests.** `seeing::a_cut_off_region_stays_ready_for_reads_while_commands_wait_there`, and `deploying::the_shipped_balancers_keep_a_region_that_is_cut_off`.

**Cost.** With no hold, a new connection in a cut-off region gets `TRYAGAIN` where it was closed. The changelog has the step for clients that relied on that.
