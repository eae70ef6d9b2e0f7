# Closing the small print

> **The decisions stand, with shorter times.** A write is now answered within 1.5 s rather than 2.5, and a silent gateway's waiters are dismissed after 1.3 s.

The audit held every promise, but measured four places where the documents excused less than one would
expect. Only the options marked as chosen were built; the others were weighed on paper.

## Workers served out of turn

About 1% of parked workers lost their turn during faults. A gateway that is silent for 2 s has its waiters
dismissed, and it parked them again at the back.

| Option | |
|---|---|
| A longer lease, or none counted during an outage of the whole shard | After a crash, dead workers would be handed jobs for that long. A job in the ledger is worse than a job out of turn. |
| Suspend waiters in the shard, and resume them at the next renewal | A renewal would then pop, though it names no slot, so reads could not tell what it touches. |
| **The pop is sent again with the time at which it first parked** | Chosen. One optional field in a batch; lines are ordered by that time. |

Jobs that are pushed *while* a worker is out of touch still pass it by, and so do those that it races for
just after an outage of its whole shard. We want the first, and the second cannot be told from it.

## Held pipelines cut short, and holes after a second

These looked like two problems. A run across shards can be applied in one and void in another, which cut
0.2% of the audit's held pipelines short. And a cut ended a second after its error, so a client that sent on
could leave a hole. Neither can be closed for a stock client:

- Once one shard has applied its half at time *T* and the other's horizon has passed *T*, the missing write
  can only be refused or misordered. Avoiding that takes a commit across shards, so that one shard's trouble
  would stop the others, or a commit's wait at each change of shard.
- One endless pipeline and an application that shares one connection send the same bytes. The first must be
  refused for ever, and the second must not.

Both are a choice that only the client can make, so it now can: `WB.WRITES STRICT` waits at each change of
shard, and marks where a pipeline begins. Making `WB.HOLD` imply it was rejected: three million held writes
would drain in twenty minutes rather than eight seconds.

The default got what the node *can* know. A client that is in the middle of a command, or whose replies are
backing up, is probably sending one long pipeline and has not read the error, as redis-py does. Its cut no
longer lapses. A slow sender whose replies fit in the socket's buffer still cannot be told apart.

## What an audit then showed

Eight minutes and 216 faults (seed 325394326), at a load of about 45. We read the three pairs, of 181, that it
counted as out of turn. In two, both workers had been reconnecting, and sent their pops within 0.11 s of each
other. In the third, the worker's node had been paused until 0.4 s before the push.

Of 258,362 writes and pipelines none took over 2.6 s. Those that timed out did so between 2.34 and 2.39 s,
which is what the timers add up to, and the simulator holds every write to 2.5 s of virtual time. So the rare
later answers of earlier audits, at a load of over 100, leave 110 ms or more in which the node or the audit
was not run. That is an inference: those records were not kept. We left the timers alone, since a wider margin
would refuse writes sooner in every outage, and the worst answer seen, at 2.82 s, still beat any client's re-send.

A second audit (seed 155957752, 201 faults) also sent 44,017 commands in strict pipelines, and found no hole in
them and none cut short by a fault. It cut 19 of 11,681 other held pipelines short. Of 192 pairs of workers 3
were out of turn: one's region was cut off until after the push, and two had sent their pops to nodes that were
still starting.
