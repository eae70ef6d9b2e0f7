# A paused node doubled a held push

**Fixed.** Found by an independent check of recorded requests.

**How it showed.** Under `clients.hold`, a node was paused for 7 s. redis-py timed out on a push, hung up, and sent it to the same node again. Both copies ran, for 8 pushes of 8.

**Cause.** The node heard of the hang-up before it had read the push, so it found nothing held. It then ran the push as a half-closed client's.

**Fix.** Input that may have waited past `late_after` is dropped if its client has hung up, as a held write is. That takes the cluster file's hold, and a named library that awaits each reply.

**Rejected.** Doing so for any client: `nc` and others send their commands and half-close.

**Cost.** A program that does not send such a write again has had a timeout, and its write is now never applied.

**Test.** `a_write_that_its_client_gave_up_while_the_node_was_paused_is_never_sent` in `crates/gateway/tests/pipelines/resends.rs`.
