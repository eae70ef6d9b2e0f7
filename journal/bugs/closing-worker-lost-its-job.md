# A worker that closed while its pop committed lost the job

**Fixed.** Found by an independent test of the clients.

**How it showed.** Ten of ten workers that were killed during an `LPOP` behind our HAProxy file lost their job. So did ten of ten asyncio tasks of redis-py that were cancelled over TLS. The jobs were in no list and no ledger.

**Cause.** Such a client has nothing unread yet, so it ends in order. The node wrote the job all the same, and took the acknowledgement with no reset for a delivery. Only a kernel resets: a proxy or a TLS library swallows the reply.

**Fix.** A reply is confirmed only if it had reached the other host before that ended its input, or if the input ends with `QUIT`. Any other is still sent, and is in doubt when the connection closes. Two facts date the end:

- It acknowledges all that its sender had received. So a reply that is unacknowledged when the end is seen has crossed it.
- The end may be in the kernel before a poll reports it, and under TLS it looks like any input. So the node peeks at the socket before it writes a job.

**What is left.** A reply that reaches the proxy before the proxy has passed the close on looks exactly like one that the worker read before it closed. Clients behind HAProxy closed at a random moment of their pops, on four starved cores:

| | Closed with no reply | Their jobs were nowhere |
|---|---|---|
| `LPOP`, before | 860 | 854 |
| `LPOP`, after | 957 | 15 |
| `BLPOP`, before | 858 | 73 |
| `BLPOP`, after | 984 | 14 |

None of the 459 jobs that reached their workers was listed. To list every job whose worker closes soon after the reply would list each `redis-cli LPOP`.

We later looked for a sign that would come after the end: the proxy writes the reply to a closed socket, gets a reset, and might pass that on. A bare server behind HAProxy 2.6 kept its socket for half a second after the end.
The proxy was paused to force each order of the reply and the close. A client that had read its reply and one that had not gave the server just the same, with the defaults, `abortonclose`, `client-fin` and `splice-auto`: an orderly end, and nothing more.
With `nolinger` all gave a reset. So a node cannot tell, and the case is among [the assumptions](../../docs/promises.md#assumptions).

**Cost.** One system call for each write that has a plain pop's reply. Leases pay nothing. A client that half-closes behind a pop, as `nc` does, gets an entry unless it sends `QUIT`.

**Wrong guess.** The simulator's FIN carried no acknowledgement, unlike TCP's, so at first it showed false entries. Its judge now also allows an entry if the client had stopped sending before its reply.

**Tests.** `a_job_that_follows_the_end_of_input_is_listed_unless_that_ends_with_quit` uses real sockets, with and without TLS. See also `discarded_replies.rs` in the tests of `gateway` and `sim`.
