# Cluster clients repeated pipelines, and discarded retried pops

**Fixed.** Found by independent tests of the clients and of the job libraries.

**How it showed.** In three cuts of 3 s, redis-rs pushed 15 jobs twice and lost 3. In four cuts of 8 s, GLIDE lost 15.

**Cause.** redis-rs sends a whole pipeline again if any reply is `TRYAGAIN`. GLIDE retries a pop, and times it out from its first try, while the node counts from the last. Only go-redis was guarded, and only for a pipeline's first reply.

**Fix.** On the cluster address, `TRYAGAIN` has a space behind it only for a command that is surely alone and takes no job. It is surely alone if it came on an idle connection with nothing behind it, and neither it nor the request before it has over 512 bytes, since a long pipeline comes in pieces.
Any other gets a tab, which these libraries take for part of an unknown code. Only redis-py is excepted, which repeats just the refused command and times each try by itself.

**Wrong guess.** At first redis-py got the tab too. It splits a pipeline among nodes, so it then raised one node's error at once, dropped another's job, and popped the next. An independent test lost 249 jobs in two outages, where it had lost 20 while the library's retries held the workers back.

**What is left.** A library that matches only the start of the text would still retry, as Redisson is thought to. It needs its retries turned off.

**Cost.** Cluster clients ride out fewer faults by themselves, so their callers see more errors.

**Tests.** `a_cluster_client_may_retry_only_a_lone_command_that_takes_no_job` and `a_cluster_client_may_not_retry_what_may_be_the_last_piece_of_a_pipeline`.
