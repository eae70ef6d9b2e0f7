# Waiting less for witnesses

**Decision.** A witness in another region is asked ahead, and its answer's trip is allowed for. A busy witness says so, and is passed over. Nodes that have a core ping a large region more often.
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

## Not done

- **Kernel timestamps.** Pings go over TCP and TLS, and the best of several already leaves out most of a process's own delay. We have not measured what they would gain.
- **Overlapping the question with the read.** A local read takes microseconds, and a lone read of another node asks no question. Pipelined reads of another node still ask first, and so take two trips.
- **The second wait.** A read of a key that was written within the last RTT still waits for the witness's next answer.
- None of this has run on separate machines.

## Timed afterwards

`ad2108c4` against `3cf0a347`, in turn on a quiet 32-core machine, three runs each. These are the worst p99s of each region, in milliseconds.

| | `3cf0a347` | `ad2108c4` |
|---|---|---|
| `closed`, one node in each region | 178 / 178 / 189 / 187 | 129 / 130 / 156 / 164 |
| `peak` | 805 / 976 / 1,053 / 1,296, with 200,107 refused in that run | 133 / 135 / 164 / 172 |

With us-west killed, the slowest pop took 179, 181 and 278 ms. Before the rule for busy witnesses, the worst of three was 178. The slow run has not been traced.
The figures for killing and cutting off eu, and for a kill under `"nearest"`, are still those of the build before that rule. `million`, `mixed` and `load-240` were not timed again.
