# One time for a pipeline that spans shards

## The problem

Pipelined commands must take effect in the order sent, and ioredis and Lettuce put a whole application
on one connection. Shards stamp independently, so `HSET job` then `LPUSH queue` could be ordered the
other way round, and a worker could pop an id whose hash it cannot read yet. This was known from the
design, not from a failure. The budget: 1,000 writes over all shards in three commits.

## Options

The first four were weighed on paper only. The figures are arithmetic, not measurements.

| Option | 1,000 writes, alternating shards | Why not |
|---|---|---|
| Wait for each commit | 110 to 150 s | |
| Wait for each stamp, one trip inside the region | 1 commit + 200 to 500 ms | Caps a connection near 4,000 writes a second, needs an envelope for each write, and adds a message to every write whether pipelined or not |
| The gateway picks a time a little in the future | 1 commit + the lead | A write that arrives after its time must be refused. A lead that survives a busy machine's 20 ms stalls would take push to pickup past its target |
| Replicas suspend their envelopes and beats while the gateway picks a time | 1 commit + 1 trip | With 60 gateways, suspensions overlap and a lane might never beat |
| **Replicas keep beating, but promise nothing above a reserved time** | 1 commit + 1 trip | Chosen |

The last is Skeen's timestamp agreement, with a lane's promise standing in for the delivery queue.
Overlapping reservations cost nothing more than one: the promise trails by the oldest. It needed one
change to the ordering protocol, a promise time in each beat that is separate from the time that
vouches. The ordering simulator holds promises back at random for that reason.

Short pipelines now take the second option after all: see [stamps.md](stamps.md).

## Details that were not obvious

- **Two runs must not share a time.** Two shards could apply them in opposite orders, which is a cycle.
  Times are nanoseconds, and a run's is its gateway's mark modulo 16,384: its index, and since a
  [replaced machine collided with its successor](cluster-simulator.md#fresh-seeds-from-100000000), its generation.
- **Earlier writes need no extra message.** A connection's previous write may be in flight with a time
  that only its replica knows. Links keep their order, so including that shard in the round bounds it.
  So the first write of any pipeline goes out at once, and only a second shard starts a round.
- **A slow round must cost time, not an error.** The gateway gives a round up after 20 ms and tries
  again, while a replica keeps the reservation for 60 ms. A write is at risk only if its gateway
  stalls for 40 ms between looking at the clock and writing to the socket.
- **A replica in another region** (after a failure) would stall its lane for a whole wide-area trip. So
  a reservation carries a lead, the expected trip, and holds promises only above now plus the lead.
  That still made healthy shards wait, which [scale.md](scale.md) takes up.

## A restart could reuse a run's time

Found by reading, and never seen in a seed. A restarted gateway had its predecessor's mark and had forgotten its last time.
Normally that is harmless: a replica that has received the old run answers every reservation at or above its time. A
collision takes all of these:

1. None of the replicas that the new gateway asks has heard of the old run, which is nevertheless applied. Either it is
   still on the dead process's links, and arrives within its reservation (60 ms past the trip), so the restart, the dials
   and a round fit into that time. Or it went through other lanes, whose clocks have not reached these yet.
2. The new round's highest answer falls into the same 16 µs as the old one's. A moving clock makes that a remote
   coincidence. It is likely only while order time stands still, because most of a shard's clocks were set back.
3. The runs share two shards, which apply them in opposite orders.

The two pipelines would then have no one order across shards. Each write is still applied once, each shard's replicas agree,
and the older pipeline's client has had no reply, unless its run went through other lanes.

Holding runs back after a start closes only the first half of 1, and random bits only make 2 rarer. So the mark now has a
count of starts, modulo eight, and a run is rounded up by 131 µs at most. The count is the length of the folder's lock file,
which can change on a full disk. It can repeat only if the disk is swapped, or the node starts eight times, while 1 lasts.
