# A replica that returns fetches from all its peers

**Decision.** A large gap in the log is cut into portions, and every peer brings as many as it can. An empty replica's stripes work the same way. In both, a peer that has nothing left to bring is asked for what
a slow one still owes.

## The problem

On 240 machines the hot shard's replica needed 17 s to catch up after a cut of 11 s. A second node was killed meanwhile, and pops stopped for 10 s with three of four replicas up. A replica acknowledges an envelope only if
it holds the whole lane before it, so until then it does not count.

It fetched every lane from its nearest peer, over one connection. That peer also served the returning region's clients, and so had the least to spare. Finite simulated nodes show it: the hot queue writes 10 MB a second, and ap is cut off for 10 s.

    cargo test -p waybill-sim --test cluster healing::figures -- --ignored --nocapture

| Case | Until ap counts: the nearest peer | All peers |
|---|---|---|
| Nothing is short | 1.5 s | 1.2 s |
| A connection carries 20 MB a second, as with Linux's default buffers | 4.2 s | 1.9 s |
| The same, with all pushes in one lane | 5.9 s | 2.8 s |
| A connection carries 10 MB a second | 7.9 s | 3.8 s |
| A node can send 40 MB a second | 6.0 s | 2.9 s |
| A node can send 30 MB a second | not in 12 s | 5.9 s |
| The nodes have 0.3 of a core for each thread, and 10 MB a second | not in 12 s | 6.9 s |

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

A source queues a whole portion on its connection at once, and nothing can take it back. So a peer's first portion is 2 MiB, and none is larger than what that peer has already brought. That is one more feedback loop. With a fixed 4 MiB, three peers could bring only 93 MB a second
over the default links, which is less than a shard writes at its peak. With a fixed 16 MiB, a link of 100 kB a second would be full for five minutes. Both figures are calculated.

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

## What is still known

A replica that has keys, and is too far behind for the log, copies the changes from one peer. It leaves that peer if it fails, but not if it is slow.
