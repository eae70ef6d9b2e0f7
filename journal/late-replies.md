# A late reply is in doubt

> **The rule stands, with a new limit.** A reply is now late after 2 s, since a write is answered within 1.5 s, and the code is in `gateway/src/connection/lateness.rs`.
> [A suspension of the machine counts too](one-clocks-word.md#late-replies).

**Decision.** A pop's items go to the unclaimed ledger if its reply reaches the client's host more than 2.5 s
after the request may have reached ours. `WB.HOLD` and a blocking pop's own timeout add to that time.
The rule is in `gateway/src/client/lateness.rs`.

## The problem

[Delivery](delivery.md) was judged from the socket alone: the bytes were acknowledged, and no reset followed.
An independent review paused a node for 7 s under ioredis, with the settings that the guide gave. All 20 jobs in
flight vanished with no ledger entry. ioredis times a command out, keeps the socket, and discards the reply when it
comes, so the socket showed a perfect delivery.

## When did the request arrive?

The node cannot start the clock when it reads the request, because the request may have lain in the socket, or in
the listener's backlog, for the whole pause.

| Option | Verdict |
|---|---|
| Count all input in the 5 s after a freeze as old, as `WB.ONCE` does | Not built. It would put 5 s of good pops in the ledger after every pause, and it misses a node that runs but is behind with its sockets. |
| Ask the kernel for the time of arrival | Not built. For a stream it gives the time of the newest bytes, and we need the oldest. |
| Use the last poll that found the socket empty | Chosen. It costs no system call, and is right for pauses, backlogs and backpressure alike. |

The reply is judged by a time taken after the write, and again at each look that finds it unacknowledged. So a pause
just before the write counts, and so does a stalled network. A pause after the write alone does not.

## Blocking pops

The guide tells a client to wait for the pop's timeout plus 5 s, so the node adds that timeout. That leaves the client
that blocks for ever under a command timeout of 5 s. It shows itself by sending its next command behind the pop, so
input that comes more than 2.5 s after a blocking pop cancels the allowance. The price is an `in-doubt` entry for a
worker that shares its connection, which the guide already advises against.

The first version took the time of the connection's last input for that. After a pause, this was the time at which the
pop itself was read, so a patient worker's job was doubted. The test with real processes caught it.

The simulator then flagged 11 of 600 seeds for an item in doubt with no fault. In nine, a pop had waited for more than 2.5 s
in its pipeline, so it really was late, and the judge now demands an entry for such a pop as well as allowing one. In another
the reply took 2.42 s. Arrival times are rounded down by up to 100 ms, which errs on the safe side, and the judge allows for that.

## What the stock clients showed

`scripts/examples` now runs both recipes with four clients through two 7 s pauses, two kills and a shard without a majority.
One run of each, with 16 ioredis workers on plain `BLPOP`:

| Node | ioredis | Jobs lost |
|---|---|---|
| Before this rule | offline queue off | 8 |
| With it | offline queue on, as the guide had it | 2 |
| With it | offline queue off | 0 |

The middle row is a second hole, and no server can close it. While ioredis has no connection it queues commands, and it
sends them on reconnecting even if they have timed out. Such a pop looks fresh. The guide now turns that queue off.
