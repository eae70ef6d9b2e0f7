# A finished job was in doubt after a quick reset

**Fixed.** Found by an independent check of the core.

**How it showed.** A worker popped a job, marked it done, and died within 0.3 s. The job was listed, though the worker had sent another command.

**Cause.** A reply is confirmed only after two looks at its socket. A later request stood in for those only with Jedis.

**Fix.** It does with every client but the libraries that share a connection, which send without reading.

**Cost.** An unknown library that shares its connection gets no entry for a reply that it leaves unread behind a later request. That was so already after the first 0.3 s.

**Test.** `a_reset_spares_the_jobs_that_its_client_has_gone_past` in `crates/gateway/tests/pipelines/late_replies.rs`.
