# A node that is only a gateway

**Decision.** It is an ordinary `[[node]]` with no replica, and it listens to the clock votes of two shards without casting one.

## The problem

A link carries its gateway's rate divided by the number of shards, so at 60 shards nearly every command has a packet to itself. A few busy gateways fill their packets.
In `waybill-sim fleet --shards 8 --rate 4000 --hop 2500 --hop-jitter 1000`, one such node in a region sent 1.23 packets between nodes for each operation, where eight gateways sent 2.09. Its read p50 was 16 ms against 12, because its few links each had more jitter to queue behind.

A node without a replica has no place in the clock's majorities, and a gateway relies on its own bounds in many places.

## Where it gets the time

| Option | Why, or why not |
|---|---|
| No bounds of its own, and two witnesses for every command | The gateway already does that while it has no proof. But reads would get no times, and its idea of a reply's age would come from order time, which is a head start ahead and would hide as much of a freeze. Not built. |
| Run a witness's bounds on by its own clock | Its two machines would then be one. Not built. |
| A vote in its region | Gateways come and go, and each change would unsettle the roster. A few stopped gateways could end a small region's majority. Not built. |
| **Listen to two shards** | Built. A majority of a shard's votes bounds the clock for anyone who pings it, and each vote covers its region's bounds. It costs 32 pings a second at any size. |

It reuses the clock's pings and its handling of gaps, skips and standstills. It keeps no earlier proof, since it applies no write and so needs no `earliest` that only rises.
Its error in that run was the same as a replica's.

## What it is not

It has no seat, so no spare takes its place and `waybill drain` refuses it. It cannot take a shard while it runs, since its clock would have to become a voter.
It has no cluster address. Its folder always counts as new, so after each start it waits for other nodes to tell it who the users are.
