# What grows with the cluster

> **Partly replaced.** [Linearizable reads](visible-time.md) made it safe for clients to [route as with Redis Cluster](cluster-address.md), and that replaced both the grid and the caching of replies.

The numbers here are from two-core VMs; [fleet.md](fleet.md) and [docs/scale.md](results-of-0.1.md) have later ones. We meant to measure 16, 64 and 240 separate
machines, and could never get more than 65 at once in time to use them. So some of this entry is on paper,
and says so.

## Found on the way

**Packets, not bytes or commands.** On a two-core VM at 8,300 operations a second, the node's and the
generator's own code had 11% of the samples, the kernel on their behalf 25%, and the tunnel that carried
their packets 19%. We guessed that beats and envelopes were most of the packets, and raised the time
between them from 1 ms or less to 6 ms. Packets fell only from 7,900 to 7,500 a second, and the node's CPU did
not move: it was forwarding. But the cost limits itself. At 3.6 times the load a node sent *fewer*
packets, 5,500 a second, because longer turns gather larger batches.

**Batches thin out.** A gateway's 8,300 operations a second are 140 for each of 60 links, so each goes
alone. On one machine an operation costs 47, 67 and 75 µs at 16, 64 and 240 nodes, a ratio of 0.63 where
we wanted 0.8. A first try at twice that rate and shorter intervals gave 82, 96 and 22 µs. The last
figure is worthless: the machine was saturated, and reads took seconds. We weighed three remedies, and
at first built none:

| | Why not |
|---|---|
| Route through a grid, 8 by 8, so that each link is 7 times as busy | Twice the hops for two or three operations a packet, unless each hop also waits for milliseconds. It also makes one node's failure other shards' problem |
| Cache hot keys' replies in gateways | A reply is valid up to some order time, and a client that writes passes that within milliseconds. This was wrong, and we [built it later](hot-reads.md) |
| Let clients route, as with Redis Cluster | It would remove the hop, but floors live in a gateway, so a client would lose causality across shards unless it carried tokens |

A later profile at 60 shards says why cheaper system calls would not help either. Sending is 40% of a
node's CPU, receiving 9%, polling 4% and sleeping 5%. But entering the kernel and finding the socket, which
is what batches through io_uring would save, are about 4% in all. The rest is TCP itself, on sockets that
have left the cache since their last message. We did not build it. No function of ours has over 1.3%.

**A dead node slowed other shards.** `waybill check` showed their slowest pop rising from 160 ms to
between 200 and 290. A pipeline that touched the dead node's shard reserved healthy shards too, for a
whole trip to another region. A far shard is now reserved first, by itself. One before-and-after run on a
starved machine was inconclusive (298, 258, 205 and 207 ms, then 332, 187, 165 and 174). A later tour of
all faults kept other shards at or under 218 ms, but for one 351.

**A stale clock after a pause** made a gateway refuse a valid token, on the VMs and on one machine alike.
What it read first on waking was as old as the pause.

**Replay in turns of a second.** A turn's work was bounded in ops, and 4,096 large values are tens of
megabytes. It is now bounded in bytes too.

**The VMs' own floor.** We wanted reads at p99 10 ms, and got 25 to 60. To learn how much of that was ours,
the same generator read from one Redis on each VM of its region, at the same rate, with no writes and no
forwarding. In three runs each, in turn, Redis had a p99 of 28, 28 and 20 ms, and Waybill 39, 31 and 28. So no
design of ours reaches 10 ms there, which is why we put off [the grid](grid.md). ([Later we did](grid.md).)

**Thin batches, on real links.** Eight VMs hosting 64 shards in one region have the fleet's 56 to 59 links
for each gateway. They sent 12,800 packets a second at the fleet's rate, against 5,300 with four shards, and
were full: a read took 16 to 27 ms at the median, against 4 to 8. We tried making each link wait 2, 4 and 8 ms
for company. Packets fell by 5%, 12% and 25%, and reads got no quicker ([pacing.md](pacing.md)).

**BBR.** The VMs' default congestion control left gaps of 40 to 60 ms between pops, where CUBIC left 12 to
28. Our reading is its pause to measure the round trip, every ten seconds on each of a shard's twelve
directed links, since the horizon waits for the slowest. Eight VMs, 6,000 pops a second, two runs of each in turn:

| Pop p99, us-east / us-west / eu / ap | CUBIC | BBR |
|---|---|---|
| No loss | 137 / 132 / 156 / 190; 140 / 134 / 159 / 203 | 158 / 151 / 163 / 215; 150 / 158 / 172 / 215 |
| 1% loss from eu | 179 / 171 / 233 / 205; 186 / 177 / 213 / 285 | 188 / 188 / 226 / 245; 182 / 182 / 223 / 249 |

Under loss there was nothing to choose, but these links take packets of 60,000 bytes, and at 1,500 CUBIC
would suffer far more. So `deploy/90-waybill.conf` recommends CUBIC, and the node does not force it.

**A fault at full load** made the cluster collapse, for four reasons: [overload.md](overload.md).

**At 64 VMs** three more things showed that 32 had hidden. [Rounds kept failing](stamps.md). [One lost node was worse than a lost
region](detours.md). And the slowest VM set everyone's tail: with one of sixteen losing 0.8 cores, the cluster carried under 20,000 a node where it had
carried 30,000, on old code and new. A gateway leaves its own region's replica only when that goes silent, never for being slow, and every
connection soon has a reply waiting behind one of its answers. We have no cure for that yet.

**The load that would not load.** With 64 MB in flight at each gateway, writes queued for longer than their
2.5 s and were refused, as promised. The loader then gave up on batches that were making progress. And
with 240 parts, 36 of them would have had all the 1 MB keys. Both were the generator's faults.

**Two mistakes of ours that looked like the system's.** A script founded three replicas anew while the fourth
still ran the old cluster, and that shard never committed; `form` is for when *all* are stopped. And a node
started right after `kill -9` found its folder still locked, since the dead process was still freeing its
memory. It now waits two seconds for the lock.

## What breaks first at 1,000 nodes (on paper)

Ordering does not grow: a replica still has three peers. In the order that we expect them:

1. **The hottest shard.** With Zipf traffic the top key gets about 6% of everything, whatever the number
   of shards. Shared answers cap its reads at some 50 a second from each of 250 gateways, but its writes,
   40,000 a second at 8 million operations, all go through one thread at every replica.
2. **Links.** Each node has 500 within its region. A failed region makes each of its gateways dial 750
   more. That fits the file limit, but TLS handshakes would take seconds of CPU.
3. **Sessions.** Each shard keeps one for each of 1,000 gateways, and looks at all of them ten times a
   second. Parked workers at every gateway renew 2,000 leases a second in their list's shard.
4. **Commands on all shards**, such as `KEYS`, and pipelines over all of them, wait for the slowest of 250
   replicas, and one of those is always restarting.
5. **Slots** get coarse at 65 a shard, and a run's time has room for 4,096 gateways.

## Adding shards to a running cluster (on paper)

Most parts exist. Order times are comparable between shards, and a slot can be copied from a snapshot,
then again for only what changed.

1. Replace the fixed ranges by a map from slot to shard, with an epoch. A shard's own slots become part
   of its replicated state, and it answers any other with a redirect.
2. Form the new shard with no slots, and let it copy the moving ones until it is close behind.
3. Commit *give(slots)* in the old shard, at time *t*. Later ops on them are void, which gateways already
   handle by sending them again. Parked pops are dismissed, and park anew.
4. Copy the last changes, with the slots' ledger entries and `WB.ONCE` ids, and commit *take(slots)* in
   the new shard above *t*. Floors stay right, because stamps move with the keys.

The slots would pause for about two commits. The hard part is that the copy must be durable on a majority
of the new shard before *take* commits, and that unconfirmed receipts must reach the new ledger.
