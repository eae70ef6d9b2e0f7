# Reads of keys that are written all the time

> **Partly replaced.** Shared answers gave way to [linearizable reads](visible-time.md); reading in the near future remains only where [no old version serves](reads-at-one-time.md).

Two problems with one cause: under Zipf traffic a few keys change every millisecond, and everyone reads them.

## Reads that made each other stale for ever

**How we knew.** Sixteen VMs under the fleet's load for each node lost one node, and never recovered, even
after it was back: 150 s later reads still took seconds. Under plain overload the same VMs had sent
twice the bytes that their answers needed, which we had seen and not followed up.

A connection's reads run side by side, and each answer says up to when it holds. The gateway repeated any
that an earlier answer had made stale, asking for "this time or later". But a hot key comes back *later*,
and that makes the others stale again. A round moved a connection on by a few reads and repeated up to
256. While a round takes a fraction of a millisecond nobody notices. Once a detour makes it 80 ms, a
connection cannot do its 100 reads a second, its window fills, and the repeats keep the node overloaded.
An `MGET` of hot keys in several shards had the same fault with no overload at all.

| Option | |
|---|---|
| Repeat fewer at a time | Bounds the waste, but progress stays at a few reads a round, and `MGET` is not helped |
| Put the reads through the log, as a run | One time for all, but a commit's wait, wide-area bytes, and nothing in a cut-off region |
| Keep old versions of keys, and read in the past | No waiting, but memory and work on every write, for a rare case |
| **Read in the near future** | Chosen |

The first three were only reasoned about. The repeats now *aim* at one time, a little above the newest that
the gateway has seen, and a replica answers each just before it applies the first envelope beyond. Nothing
is kept, and the price is the lead: 2 ms, doubled whenever a replica had already passed the aim. An aim is
only a wish, so a replica that is stalled or cut off drops it, and no promise rests on it. Also, a read
that has company is checked against the envelopes up to the horizon, so a cold key's answer holds some
tens of milliseconds ahead and is seldom repeated at all.

Four shards on one busy machine, 30,000 writes a second to 100 keys, one client, 5 s each, one run:

| p50 / p99, ms | Before | `145199a` | `4731dc2` |
|---|---|---|---|
| `MGET` of 16 of those keys | 9.4 / 234 | 5.2 / 11 | 5.3 / 14 |
| A pipeline of 256 `GET`s of them | 11.6 / 233 | 6.1 / 22 | 5.9 / 14 |

**What failed.** The first version took any staleness among the repeated reads for a missed aim. Reads that
were still out when the aim was chosen, and aims that a lagging replica dropped, both counted. So on 32 VMs
the lead climbed to its limit of 256 ms and stayed: after a fault, reads took over a second in every region,
also in those where nothing was overloaded. Now only the answered reads at the front are repeated, and
only a stamp above the aim counts as a miss. [overload.md](overload.md) has the runs.

**Twice is still too often.** A connection with a backlog asked everything once, found it stale, and asked
again. That doubles the load just when there is too much, and kept 32 VMs slow at rates that they could
carry. So after a repeat a connection now aims its reads from the start, until it is next idle. New reads wait
until those that were out have been settled, or each straggler's later aim would spoil them in turn. Our first
rule for shrinking the lead, by a share for each reply, halved it in every burst; it now halves each second.
Zipf keys, 15,000 operations a second for each of 32 VMs, three runs of each in turn:

| | Repeats a second, each node | Read p50, ms | Read p99 |
|---|---|---|---|
| `e0f0b99` | 13,400; 14,000; 16,400 | 149, 210, 348 | 724, 918, 1374 |
| `5396619` | 1,100; 1,200; 1,500 | 66, 134, 113 | 363, 1032, 540 |

The new side also had the other changes between those commits. One VM was lost before the third pair, so its
share of the keys was never loaded, and the generator rightly reported those as wrong answers. The price
of the slower decay shows on one machine: the `MGET` above now takes 8.9 ms at the median.

## One replica for all of a key's reads

On paper the top key gets 5.5% of 1.8 million reads a second: 25,000 at one replica in each region, three
times a node's whole share. We had once [rejected](scale.md) keeping replies in gateways, since "a client
that writes passes a reply's validity within milliseconds". That was the wrong measure. Invalidation is
indeed useless, as the key is written twenty times as often as one gateway reads it. But most clients' floors
trail the newest time by tens of milliseconds, and for them a 20 ms old answer is as good as a new one.

So a gateway gives an answer to other connections that ask the same within 20 ms, if it holds at their floor
and covers their age. The connection that asked is never given its own answer again, since it is polling.
Draws and times to live are not shared. The simulator also runs with a period of 2 s, so that nothing can
rest on its being short: without the test of the age, 59 of 200 seeds break, and without that of the floor
they break too.

On 32 VMs at 15,000 operations a second each, it answered a fifth of all reads. In two runs of each in turn, the read
p50 was 158 and 190 ms with it, and 174 and 290 without. That is overload either way, and too few runs to call
a gain. With eight gateways in a region the hot shard was not yet the limit; the case for sharing is the sixty of
the fleet, and is still on paper.
