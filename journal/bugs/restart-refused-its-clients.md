# A restart refused its clients, and Asynq ran finished tasks again

A node closed its client ports for `waybill restart`. Asynq records a finished task with one write, and go-redis gives that up
after a few refused connections. The task's lease then ran out. In three restarts, 3 of 181 tasks were due to run again.

| Option | Result |
|---|---|
| Wait for every job that a script has moved | Not built. A node cannot know when such a job ends. |
| Keep the ports open, and delete the follow-ups | Huey left 31 of 76 jobs unrun, since it does not retry on a broken connection. |
| Keep the ports open, and the follow-ups too | Chosen. No task of 181 was due to run again. |

The listening sockets now cross the `exec`, and the kernel queues new connections. TLS begins only after the accept, so it needs nothing.
The next program closes the ports that its file no longer gives to clients, and all of them if it is a spare.

The first version always passed the sockets on. Release 0.2.1 would have found its own ports taken, so there would have been no way back.
A node now asks the installed program, with the hidden `waybill takes-over`, just before it runs it. `SO_REUSEPORT` is no way round that:
0.2.1 does not set it, and the forgotten socket would swallow connections.

The cost is that a client with several addresses waits for a restarting node until its own timeout, where a refusal sent it on at once.

## Follow-ups no longer look at hosts

They were kept for each IP address, so a program was treated differently behind a proxy. Now all of a node's clients count as one.
Any failed write puts all open follow-ups in doubt, and any write keeps them from ending early. That can only add a wait or an entry in the ledger.

The tests are `clients_wait_at_both_addresses_while_their_node_restarts` and `a_program_that_cannot_take_ports_over_finds_them_closed`.
