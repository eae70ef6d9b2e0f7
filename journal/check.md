# Checking the promises from outside

`waybill check` was written from the documents by someone who wrote none of the system.
[docs/testing.md](../docs/testing.md) says how to run it and what each verdict means.

## How to judge millions of operations

A general search for a linearization gives up at about eight overlapping pops, and we have hundreds.
So the data is shaped to make search unnecessary. Counters rise by one and logs grow by one unique
item, so every reply names a version, and every queue item has a name. Then each check is a sort and a
sweep, and "one serial order" is a graph with no cycle. A 16-minute run of 8.1 million operations gave
28.6 million constraints, and was judged with the rest of the machine busy.

- **Commands and replies are recorded, not conclusions.** The planted histories in the tests are then
  plain Redis commands, and an old record can be judged again.
- **Causality has its own pass**, which carries the highest version of each key along the graph. The
  cycle search would catch the same breaches, but could not say which promise they break, and finds one
  where this counts all.
- **Real time orders writes within a shard only.** Across shards nothing promises that, unless one
  client sent both.
- **Each connection has a name of its own.** Connections from one address with one name share a floor,
  so on one machine other clients would raise a reader's floor and hide its stale reads.
- **One small preloaded library** breaks disks and clocks, rather than libfaketime, tmpfs and rlimits.
  It needs no privileges, changes while the node runs, and counts the calls that it struck. It can also
  cut power: `kill -9` keeps the page cache, and would never notice a missing `fsync`.

The first control run, on one Redis with no faults, broke four verdicts. The judge was right: without
`WB.ONCE` the clients that re-send had applied writes twice. The control now sends nothing twice.

## Would it notice?

Ten bugs were planted in Waybill, one at a time, each for one 30-second run with the faults that
seemed apt.

| Planted | Verdicts broken |
|---|---|
| No `fsync` | recovery: after the power cut no shard started |
| A seal does not take the highest sequence number | saved, popped-once, linearizable, serial-order, session, causal, recovery |
| A replica believes its own wall clock | ten of the fourteen |
| A new connection's reads ignore its age | linearizable, serial-order, session, causal |
| Reads ignore unapplied writes below the floor | serial-order, session, causal |
| A pool shares no floor | serial-order, causal |
| A failed write does not cut its pipeline | pipelines |
| `TRYAGAIN` instead of `UNKNOWN` | errors, once, atomic |
| Overdue receipts miss the ledger | accounted |
| The horizon needs no vouchers | **none** |

The last is a miss. It presumably takes a narrow race, which that run's seven faults did not bring
about. Real processes meet about 15 faults a minute; such races are the simulator's job.

## Bugs found

1. **A replacement never started while the old machine ran** (seed 327964321, `recovery`). A node
   prefers the link that it dialled to a higher node. If that led to the old machine, every answer to
   the new one went there. The existing test passed because the replaced node had been the last to
   start, and so had done the dialling. Now a node that still has both links after four seconds drops
   its own.
2. **A heal set a replica's wall clock back by the length of the cut** (seed 715283812, `errors`: a
   valid token got `ERR the token is ahead of this cluster's clocks`). A replica holds its wall clock
   between its peers', and read theirs from the newest message as if that had just been sent. After a
   heal all three backlogs arrive together and outvote it. The comment there called a low estimate "the
   safe side". Now a message that is late by the sender's own monotonic clock is no news, unless that
   lasts a second.
3. **The same in the gateway, after a pause** (seed 744459497). The first fix was taken for the whole
   story, and the error came back: statuses that had waited in a socket set the gateway's
   estimate back too. It now believes a step back only once it has lasted.
4. **A valid token was refused for good when a whole shard's clocks ran ahead** (seed 386608072 with
   `--faults clock-shard`, `errors`). That fault was added because no single wrong clock had ever needed
   the check's excuse for reconnects: its peers outvote it. The promise is that a wrong clock costs
   time, so the answer is now `TRYAGAIN`.

Seeds deal other faults when a kind is added, so the first three belong to the commits before that.

One alarm was the check's own (seed 466301154). A replacement ran under the old machine's library, so
an overlapping power cut froze it, and nothing killed it. It now runs without.
