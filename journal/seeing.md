# Seeing a cluster that has no centre

**The problem.** No node knows the cluster: a replica talks to three peers. An operator needs one
picture of 240 nodes, and the idle fleet must stay under 4 cores on one machine, most of which the
beats already take. All numbers here are from a 32-core machine that other work kept at a load of 80
to 250, so timings are pessimistic and tails are mostly the scheduler's.

## Who gathers the picture

| Option | |
|---|---|
| Gossip reports between nodes | Not built. It costs when nobody looks, and adds the only cluster-wide protocol. |
| The browser asks every node | Not built. It fails behind one SSH tunnel, and the judging would be written twice. |
| **Whoever wants a picture asks every node** | `waybill status` took 0.14 s at 240 nodes. The node serving an open page spent 1.8% of a core. |

The price: a silent node makes each survey wait out its 2 s, so the page slows down exactly when it
is interesting. The judging is a pure function of the reports, so its tests stage 240 nodes in
milliseconds.

## What it costs when nobody looks

The event loop copies its counters when a flag is up at its 50 ms tick; a thread of its own does the
rest. That thread also refreshes `INFO` once a second, which I guessed was free.

| HTTP threads of 240 idle nodes | Cores |
|---|---|
| First version | 0.135, of 3.7 in all |
| Allocator statistics every 10 s unless there was work | 0.038 and 0.037 |

A profile had put more than half of the time in jemalloc merging its arenas' statistics.

The copy on the loop, with the wake-up of the other thread, over 7,000 samples on 48 loaded nodes:

| | p50 | p90 | p99 | max |
|---|---|---|---|---|
| Ordinary scheduling | 88 us | 792 us | 4.1 ms | 16 ms |
| HTTP thread under `SCHED_BATCH` | 79 us | 209 us | 2.8 ms | 31 ms |

The woken thread was taking the loop's core. One run each; I trust only the p90. I did not lower its
priority, since a starved node must still answer its health check.

A latency sample uses the turn's time, so it reads no clock: 4 ns for a local read and 8 ns for a pop
in a tight loop. The buckets are our own 30 lines rather than an HDR histogram, so that their bounds
are round decimal numbers and Prometheus's `le="0.125"` is exact.

## Clock skew

Beats compare clocks inside a shard, but the skew that can reorder writes is *between* shards, and
no beat sees it. The observer's request bounds each clock to within a round trip: 150 ms for a far
region, against 80 ms tolerated. So a far node is placed relative to its shard's replica near the
observer. With libfaketime, +30 ms on one node in ap read as 30 ms, and +100 ms on a whole shard as
99 to 100 ms. (On one machine the observer is near every node; the far case is tested on made-up
reports.)

I believed that taking both directions of a link made the bound safe. On the starved machine, where
all 240 nodes share one clock, the page reported 28 ms of skew on 65 nodes. A queue in one direction
moves both ends' estimates the same way. Each node now takes off half of what a round trip exceeds
its shortest ever. After that, 1 survey in 40 still showed 43 ms, about when a node had restarted
under load and so had never seen an idle link. The shortest trip now starts from the cluster file's
figure. That last change has not been run at 240 nodes.

## What real faults corrected

- `/ready` said yes in a cut-off region. It counted any link whose replica had last said that it
  took writes, and idle links to far replicas have no heartbeat. It now counts the nearest only.
- Throughput stayed flat through a cut, because it counted refused commands.
- A starved shard showed as four replicas "behind the majority". Behind is now relative to peers.
- With one node dead and one cut off, all three survivors were blamed as cut off. The largest group
  is now taken for the victim.
- One dead node turned its region's links amber.
- The first page drew its lanes as `[object HTMLSpanElement]`. Only a browser could have shown it,
  and there is now a test that runs one.

## Unclaimed jobs on a page that shows no keys

The page should list unclaimed jobs, but its port has no password, and keys can hold anything. We weighed a setting that
shows keys, and a login for the page, and built neither. The page lists each list by shard, count and age, and
`waybill unclaimed` gives the keys. It speaks to the client address, so it is subject to the users and TLS that already exist.
