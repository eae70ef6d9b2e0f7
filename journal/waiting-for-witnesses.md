# Waiting less for witnesses

**Decision.** A read leaves together with its question, and a reply waits 2 ms at most, which [replaced](#one-trip) asking far witnesses ahead. A busy witness says so, and is passed over. Nodes that have a core ping a large region more often.
The rule is unchanged: [two machines vouch for every answer](../docs/internals/consistency.md#a-second-machine-vouches-for-the-time).

## A write, with one node in a region

A reply waited for up to 50 ms. Its witness was asked only once the write had been applied, and the answer was a one-way trip old when it came.

| Option | Why, or why not |
|---|---|
| Run the witness's `earliest` on by this node's clock | That clock is what the witness checks. Not built. |
| **Add half of the RTT**, by the lesser of the stated and the least measured | Built. The clock's proof assumes as much already. With no stated RTT nothing is added. |
| **Ask every 2 ms while writes are in flight** | Built. In the simulator a lone write is within 6 ms of `reads = "local"` in every region. |
| The same while pops are parked | A trial did that. An idle worker would cost 500 questions a second for ever. |
| **Every 16 ms while pops are only parked** | Built. Such a pop gets its job up to that much later. |

With several shards and one node in a region, a write still asks for its floor first.

## A witness that runs scripts

A witness answers in its replicas' turn, so their scripts delay its neighbour's reads.

| Option | Why, or why not |
|---|---|
| A thread that only testifies | A trial cut that p99 from 2.1 to 0.45 ms. But it is a wake-up more on a node that [has one thread](one-thread-or-three.md), a second kind of link, and code that the simulator would not run. Not built. |
| Rank witnesses by their recent delays | One more feedback loop. Not built. |
| **A node that needs all its threads says so in each answer** | Built. In the simulator, with stalls of 3 ms at the witness, the mean read is within 0.25 ms of a calm one. It also takes the questions off a hot shard. |

At first that held for witnesses in other regions too. All replicas of a hot shard are busy, so a gateway went round them, and each change left a gap between answers. One run of `closed` with one node in a region then had a p99 of
171 / 180 / 181 / 175 ms. A scene shows the gap, and such witnesses are no longer passed over.

It does not help if all neighbours are busy, or against scripts of under 2 ms.

## The clock error

A read of a key that is being written waits for the clock error, and a bound loosens until the next ping. A region of 60 pinged each neighbour every 4.8 s, and now does every 0.6 s if the node has a core to itself.
Votes last as long as before, so nodes need not agree. In the clock's simulator, with 24 nodes in a region, the widest error fell from 1.33 to 0.61 ms. Regions of up to three nodes are unchanged.

## One trip

| Change | What it does by itself |
|---|---|
| A reply waits 2 ms at most for a second machine, and a heartbeat counts as one | Heartbeats now [show any longer jump](bugs/new-region-jumps.md). That ended asking ahead, its two timers and its 500 questions a second. In the simulator a parked pop is within 6 ms of `reads = "local"`, where the bound was 20. |
| Reads that overlap leave with their question, a trip ahead of the clock | One trip by every route (`sim/tests/cluster/trips.rs`), and 3 ms of 19 on [16 machines](sixteen-machines.md). |
| A write for another node's replica asks no question, while that shard commits within 250 ms | One trip, which was about 5 ms there. Behind a question writes share a batch, which a late shard needs more. |
| The floor is this node's `latest` as the question left, and not as its answer came | Nothing that those machines could show. |
| At most four questions leave in a trip, and confirmations wait 5 ms to share one | No change in latency there. The packets that it saves were not counted. |

Early reads could instead go with no time, and let their replica be the second machine. But answers then [outdate each other](reads-at-one-time.md), and a read of the node's own shard would hold up those behind it.

Our first version held every read ahead of an early one against its question's floor, also a lone one that had never asked. Behind a late replica such an answer holds no further than it must, so it was read twice,
and the slowest read after a heal took 620 to 770 ms in the simulator. We first blamed the writes, since the scene passed without that change.

Kernel timestamps are not built: [more pings](sixteen-machines.md#the-first-run) narrowed the clock error and made no read quicker.

## Timed afterwards

`ad2108c4` against `3cf0a347`, in turn on a quiet 32-core machine, three runs each. These are the worst p99s of each region, in milliseconds.

| | `3cf0a347` | `ad2108c4` |
|---|---|---|
| `closed`, one node in each region | 178 / 178 / 189 / 187 | 129 / 130 / 156 / 164 |
| `peak` | 805 / 976 / 1,053 / 1,296, with 200,107 refused in that run | 133 / 135 / 164 / 172 |

With us-west killed, the slowest pop took 179, 181 and 278 ms. Before the rule for busy witnesses, the worst of three was 178. The slow run has not been traced.
The figures for killing and cutting off eu, and for a kill under `"nearest"`, are still those of the build before that rule. `million`, `mixed` and `load-240` were not timed again.
