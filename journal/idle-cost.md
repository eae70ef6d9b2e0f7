# What an idle node costs

**Decision.** What an idle node spends must hardly grow with the cluster. The clock searches each region's sorted wall clocks in place, and draws conclusions only when an answer comes. Nodes that know
the same bulletins send each other none. A gateway pings its neighbours four times a second in all, and hears from gossip which one has failed. The clock's proofs are unchanged.

## The problem

On 240 processes of one machine, the nodes took four or five more cores once clocks were proved, and the pop p99 went from 206 ms to between 237 and 437. We had made sure that a node sends
50 clock messages a second at any size, and took that for the cost. It was not.

These are idle nodes with the intervals that 240 processes get, over TCP. CPU is the sum of the threads' `schedstat`, in ms a second for each node. The machine was shared, and its load is in brackets.

| Nodes | CPU before | CPU after | TCP segments a second, before | After | Wake-ups a second, before | After |
|---|---|---|---|---|---|---|
| 16 | 13.2, 13.6 (40) | 11.9, 12.5 (40), 10.6 (124) | 263 | 258 | 186 | 198 |
| 64 | 19.7 (41) | 15.4 (41) | 307 | 275 | 192 | 189 |
| 240 | 28.8 (57) | 13.4 (83), 14.5 (119) | 422 | 277, 286 | 204 | 174, 187 |

The first two rows' builds ran side by side, except for the 10.6, which ran beside the 14.5. The last row's builds did not, and a fuller machine seems to make a wake-up cheaper. So the gain at 240 nodes is
three and a half cores at most. Wake-ups never grew with the cluster. Three other things did.

## The clock sorted the whole cluster

About half of an idle node's samples were in the clock. Each ping, sent or received, and each answer drew every conclusion again, and that sorted the wall clocks of all 240 nodes a dozen times.

| Option | Why, or why not |
|---|---|
| Each region reports a few quantiles of its wall clocks | The median of the cluster does not follow from them exactly, and [cold starts](order-time-and-calendar.md) need it to. Not built. |
| A few voters stand for a large region | It changes what a majority is, and so every proof. Not built. |
| **Each region's list is sorted once, by its sender, and searched in place** | Built. It gives the same answers, which a test checks against sorting. |
| **Only an answer, a slip of the clocks, a new calendar or the 125 ms tick draws conclusions** | Built. A ping tells its receiver nothing. A node that is still looking for the time draws them as often as before. |

A node still reads each neighbour's last answer about 50 times a second, so this cost does grow with the region, but slowly.

## Gossip sent everything

[Bulletins](pools-across-nodes.md) ride on the clock's messages. A peer that had been silent for a second was taken to have been away, and was sent all of them. In a region of 60, neighbours are always silent for that long.
Every node also renewed its bulletin each 20 s, so a tenth of them were always fresh. At 1,000 simulated nodes, gossip had most of the samples during the start.

| Option | Why, or why not |
|---|---|
| Number the editions, and send each once on each link | With renewals that is still the square of the region's size. Not built. |
| Renew less often in a larger cluster | Marks of loss would have to be kept for as long, and a node that keeps crashing would leave thousands. Not built. |
| **Each message has a hash of all that its sender knows, and nothing is renewed** | Built. If two hashes differ, everything is sent, at most once a second. That also mends a node which missed news without being silent. |

Renewals let a node forget one whose loss nobody had seen. Now that node's next life marks it as lost. Until then its hosts count as connected elsewhere, which only makes a follow-up last longer.
While every node is failing writes, each has news ten times a second, and every message still carries all the bulletins.

## Every gateway pinged every neighbour

We found this last, and only by counting each socket's segments. A gateway pinged [each home](cluster-address.md) once a second, which was 180 segments a second at 60 shards.
The comment on its links said that an idle one costs nothing.

A gateway now sends four such pings a second in all, so nothing changes up to four shards. A home that stops is found by its own peers within about a second, and gossip names it as away. Every gateway then pings
that one. In a scene with 24 shards, five paused homes are all stood in for within 3 s, and without gossip's word they are not. If only one gateway's idle link to a home fails, that gateway now learns it at its next
command, or after 15 s at 60 shards.

## The run of 1,000 simulated nodes

It had never reached its verdict. Beside gossip, two things held it up. The judge of clocks found the median of all wall clocks in every turn of the cold start, and then did not use it. And a starting gateway checked every
shard's list of shards each time that it heard one, which is 16 million look-ups at 250 shards. That was the product's fault, and would have cost a real node too. [docs/scale.md](results-of-0.1.md#a-slot-move-in-a-large-simulated-cluster) has the result.

## Under load

We have no comparison. We ran `load-240` with `--keys 1000000` three times each at `74a93dfa` and `68d6df58`, in turn, on a quiet 32-core machine. The older build filled it and collapsed every time: at most one pop a second,
a read p50 of 2.2 to 2.6 s, and over 2,000 seals. The newer build had not finished after the 85 s that we allowed a run, so it may have collapsed too. The comparison needs a lower rate, and no such limit.
With no such limit, `b8cf72bc` [collapsed too, and was overloaded at half the rate](results-of-0.1.md#240-nodes). The older build has not been run at that rate.

## A minute for one region

`waybill measure restart` waited for 60 s before it began. `local up` waits until `status` has no finding that time could end, and did not know that "no copy to spare" lasts. So did every `local up --regions 1`.

## What is left

- The links and shards of a node are each looked at 10 to 20 times a second. That was under 4% of an idle node's samples at 240 nodes.
- [QUIC](../docs/internals/transport.md) came at the same time, and made an idle node dearer at every size: 20 ms a second against 12, at 16 nodes. Its 35 heartbeats a second became 212 packets, with parity and acknowledgements. [Most of that is gone](transport.md).

## Gossip is gone

Once the ledger [stopped guessing](ledger-keeps-facts.md), gossip only said which homes were away. It still cost most when it could least be afforded: on a full machine every node seemed lost to some peer,
each refutation was a new edition, and every clock message then carried all 240. An earlier form of it was one of two causes of the collapse of 240 processes.

A home's health matters only at the moment that a client asks for the list of masters.

| Option | Why, or why not |
|---|---|
| Gossip of constant size, such as a bitmap of the region | Lateness would still feed it. Not built. |
| Ping every home each second while a node has cluster clients | That is nearly always, and grows with the square of the region. Not built. |
| **Ping the silent homes when the list is asked for, and hold the reply** | Built. It costs at most one ping a second for each home, and nothing while nobody asks. |

The list now takes 2 ms longer in a region of more than four homes, and up to about 0.3 s for the first client that asks after a home has hung. The scene with 24 shards passes unchanged.
