# A replica that returns fetches from all its peers

**Decision.** A large gap in the log is cut into portions, and every peer brings as many as it can. An empty replica's stripes work the same way. In both, a peer that has nothing left to bring is asked for what
a slow one still owes. Meanwhile the region's reads get only the time that other replicas have to spare.

## The problem

On 240 machines the hot shard's replica needed 17 s to catch up after a cut of 11 s. A second node was killed meanwhile, and pops stopped for 10 s with three of four replicas up. A replica acknowledges an envelope only if
it holds the whole lane before it, so until then it does not count.

It fetched every lane from its nearest peer, over one connection. That peer also served the returning region's clients, and so had the least to spare. Finite simulated nodes show it: the hot queue writes 10 MB a second, and ap is cut off for 10 s.

    cargo test -p waybill-sim --test cluster healing::figures -- --ignored --nocapture

| Case | Until ap counts: the nearest peer | All peers, as first built | With all of this entry |
|---|---|---|---|
| Nothing is short | 1.5 s | 1.2 s | 1.0 s |
| A connection carries 20 MB a second, as with Linux's default buffers | 4.2 s | 1.9 s | 1.7 s |
| The same, with all pushes in one lane | 5.9 s | 2.8 s | 2.0 s |
| A connection carries 10 MB a second | 7.9 s | 3.8 s | 3.3 s |
| A node can send 40 MB a second | 6.0 s | 2.9 s | 2.8 s |
| A node can send 30 MB a second | not in 12 s | 5.9 s | 4.4 s |
| The nodes have 0.3 of a core for each thread, and 10 MB a second | not in 12 s | 6.9 s | 3.2 s |

Other changes to lanes and write windows landed between the last two columns.

Real processes have so far shown much less. These are single runs of `waybill measure heal` on 32 cores at a load of 40 to 110, and the newer build was not a release build.

| Until ap was current | Before | After |
|---|---|---|
| `--rate 10000 --kill-after 2`, where nothing is short | 0.9 s | 1.0 s |
| `--packets --rate 15000 --kill-after 3`, with TCP's send buffers limited to 1 MiB | 3.6 s | 2.9 s |

## Options

| Option | Why, or why not |
|---|---|
| Acknowledge new envelopes across the gap, which is all committed | The replica would count after one round trip, however long the cut. But seals, starts and the log's format all rest on a lane without gaps, and that is what the model has checked. Not built. |
| Copy the state instead, where that is smaller than the log | It took 1.0 s where the log took 1.7, for a queue that was nearly empty. But both sides hash the whole state, and it must be saved before it counts. That takes a node of 5 GB far longer. Not built. |
| Fetch each lane from its owner | It gains nothing when one region pushes all the jobs, and the nearest peer's lane has two regions' writes. Not built. |
| Give each peer every third envelope | The slowest peer sets the pace. Not built. |
| **Portions, to whichever peer is ready** | Built. |

A portion is a range of seqs, whose size in bytes is estimated from the envelopes seen so far. Chunks that are ahead of the lane wait outside the safety rules, which thus see one stream in order, as before.
The pile of early envelopes would not have done: it drops its oldest, and a lane assembles only one large envelope at a time.

A source queues a whole portion on its connection at once, and nothing can take it back. So we first let a peer's portions grow with what it had brought, from 2 MiB. That was one more feedback loop, and it lost.

| A portion is | Nothing is short | 10 MB a second | The shard writes 105 MB a second, and the cut is 4 s |
|---|---|---|---|
| No more than the peer has brought (`fe251632`) | 1.2 s | 3.4 s | 2.8 s |
| A sixth of what is missing, up to 4 MiB | 1.2 s | 3.1 s | not in 12 s |
| The same, up to 8 MiB | 0.9 s | 3.3 s | 2.7 s |
| The same, up to 16 MiB | 0.8 s | 4.0 s | 2.3 s |
| **A twelfth, up to 16 MiB** | 1.0 s | 3.3 s | 2.6 s |

A peer brings one portion in a round trip, so the limit of 8 MiB would never catch up with that last load over links twice as long.

### A catch-up that chased its tail

With large envelopes the replica came within a second of the others and stayed there. A lane assembled one large envelope at a time, and the earlier one had priority. So each fetch destroyed those that arrived live,
and left a new gap behind it. We first fetched across the many small gaps in one go (`cdb1dced`), which cut one case from 8.2 s to 3.7, and made another, with little spare bandwidth, go from 11.9 s to never.
A lane now assembles two at once, and those cases take 3.4 and 2.7 s. Fetching across gaps then gained 0.2 s at most, and is gone.

### Serving while it is needed

We meant to stop a replica from applying and serving while its majority needs it. That needs no rule. It counts once it *holds* the envelopes, it refuses reads until it has caught up, and a turn applies only 4 ms of work.
With a tenth of a core, ap counts after 2.3 s, long before it has applied what it missed.

## Reads on a detour

Until ap has caught up, its gateways read from us-west, whose load doubles. Both regions then waited in one queue. Now a read says that it is on a detour, and runs only after the replica's own queue is empty.
If others have had to queue too, it is refused after 100 ms, and its gateway tries the next replica. The table has the slowest read of us-west's own clients after the heal, with the number that failed.

| Reads a second in each region, and cores for each thread | One queue | Detours last |
|---|---|---|
| 38,000 on 0.3 | 2,241 ms (826) | 137 ms (0) |
| 70,000 on 0.4 | 2,361 ms (586) | 105 ms (0) |
| 130,000 on 0.6 | 2,377 ms (1,307) | 99 ms (0) |
| 225,000 on 1 | 1,650 ms (2,228) | 125 ms (0) |
| 100,000 on 0.4, which is nearly full before the cut | 3,072 ms (6,504) | 2,690 ms (602) |

The last row had 255 ms and no failure once the write windows had changed too. ap's own reads fared about as well as before, or better, since they spread over three replicas.

| Option | Why, or why not |
|---|---|
| The replica's priority alone | We meant to stop here, since it did as well in the rows above. But taking a `GET` in and refusing it costs most of what answering does. With one node down and a small neighbour, that neighbour's own reads had a p50 of 448 ms, and 236 failed. |
| A gateway also leaves a crowded detour alone for a second | It needs no feedback loop, but failed two to eight times as many of ap's reads as the next. |
| **A gateway also sends a crowded detour one read for each that it answers** | Built. That p50 is 83 ms, against 59 before the fault, and none fails. It is a feedback loop. |
| Detours get only what is left of one budget, and not of two | More of ap's reads failed, and nobody gained. |
| A replica's own queue may use the budget that arriving reads have left | It cured the last row, but raised the pop p99 under a flood of reads from 206 to 259 ms. Not kept. |

## A rebuild

A stripe was never asked of a second peer, so one slow link held up a rebuild. A peer that was empty too answered its stripes fastest, with nothing, and left the data to one connection.

Now a link with no stripe left races another peer for one. A stripe may be one huge list, which three peers must not all send, so a challenger gives up after 2 s unless it is twice as fast. Comparing the links' past speeds would need no trial,
but then the others have brought only empty stripes, and have no speed to show. Stripes now begin at 8 MiB and not 64, since a slow peer would take ten minutes for that much.

A rebuild of 128 MB on real processes, with links of 20 ms. One run each, at a load of 85 on 32 cores.

| The link between ap and eu | Before | After |
|---|---|---|
| Sound | 1.6 s | 1.2 s |
| Down | 11.9 s | 2.5 s |
| 100 kB a second | 22.1 s | 1.3 s |

## Catching up in proportion

On 16 VMs a heal made reads in the other regions take 2 s. No scene showed that, because a simulated node's connections took turns on its network. A VM's tunnel has one deep queue. With `has_one_queue`
the simulator has the same symptom. The table gives the slowest pop and read in the other regions in ms, after a cut of 10 s, with the pops that failed. Each is one run of `healing::figures`.

| A node can send | 60 MB a second | 30 | 20, which the detour's reads alone overfill |
|---|---|---|---|
| Before | 470; 301 | 2,239; 2,777 (871) | 2,201; 2,956 (1,286) |
| Full speed, but 4 MiB a second while commits are late | 392; 240 | 3,177; 3,017 (1,031) | 2,185; 3,699 (1,703) |
| Each peer sends 1.5 times what the shard writes, and 0.5 times while commits are late | 225; 53 | 631; 306 | 3,213; 3,048 (1,394) |
| The same with 1 and 0.33 times | | 477; 208 | 1,812; 4,918 (2,263) |
| **1.5 and 0.5, and no read on a detour while echoes are late** | | 613; 453 | 804; 283 |

Reacting was not enough, since a whole portion is queued before any commit is late. The rate needs no measuring either: the envelopes that are kept for the peer have their sizes and times.
A shard counts as writing 8 MB a second at least, and a peer that the majority needs is still served at full speed.

The price is time. Where nothing is short, ap counts again after 2.8 s and not 1.3. Where links are full, it is ap's own reads that are refused. This has not run on VMs, and a rebuild's stripes keep [their own loop](giving-way.md).

## What is still known

A replica that has keys, and is too far behind for the log, copies the changes from one peer. It leaves that peer if it fails, but not if it is slow.
