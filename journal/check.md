# Checking the promises from outside

> **Partly replaced.** Its judge of causal order for connections and pools gave way to [one of strict serializability](judging-real-time.md).

`waybill check` was written from the documents by someone who wrote none of the system.
[docs/testing.md](../docs/internals/testing.md) says how to run it and what each verdict means.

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

One fault had gone soft. Once log segments were recycled, a disk on which files cannot grow was not
felt in any region, as the report said. For its second half that fault now refuses overwrites too.

## Runs

All on fresh seeds but the first tour, several at a time on one 32-core machine at a load of 90 to 190.
Most lasted two or three minutes, on 1 to 15 shards, with round trips from none to twice the default.
Four used the faster commit rules. The five short `clock-shard` runs of bug 4 are left out.

| Commits | Runs | Minutes | Operations | Faults | Failed |
|---|---|---|---|---|---|
| Before 5c50837 | 13 | 50 | 22 million | 608 | 7: bugs 1 to 3, and the false alarm |
| 5c50837 to e42dfbc | 33 | 70 | 38 million | 1,091 | 0 |
| 76f9244 (the last fix) to cc90a62 | 24 | 65 | 36 million | 862 | 0 |

No run lost, duplicated or misordered anything, and none needed the excuse for wrong clocks. In the runs
that counted them, 280 of 3.8 million writes under `WB.HOLD` got `TRYAGAIN` or `UNKNOWN` all the same.

The tour at 76f9244 (seed 623247510, 3 shards, about 10,000 operations a second, so not a peak) gave
these slowest pops at the other nodes, in ms. Each is the worst of four regions. With no fault it was 303.

| Fault | During | Rejoin | Other shards |
|---|---|---|---|
| Node killed | 505 | 332 | 164 |
| Node paused | 443 | 343 | 185 |
| Node stopped in good order | 386 | 287 | 177 |
| Region killed, paused or cut, one way or both | 380 | 273 | |
| Flapping links | 500 | 206 | |
| Slow node or disk | 482 | 384 | 196 |
| Failing, torn, flipped, old or empty disk | 541 | 385 | 351 once, else 218 |
| Replacement | 541 | 353 | 206 |
| One wrong clock | 211 | 181 | 199 |
| A whole shard's clocks ahead, then set back | 221 | **690** | |
| Memory limit | 412 | 170 | 215 |
| Overload of one region | 563 | 196 | |

Twelve nodes on one core sealed no lane in any of that tour's four tries. The first tour, on the code
of 45 minutes before, was worse in three places: other shards' pops reached 200 to 370 ms while a node
was down, overload took pops elsewhere to 2.5 s and failed some, and one cut took 942 ms.
