# Late by whose standard?

**Decision.** A replica is suspected only if it is late while its like are not. A gateway's standard is its *company*, the nearest replicas of all shards. A replica's is its peers.
A gateway changes replica only for one that has shown that it does better, and dials few detours at a time.

## The problem

240 processes on one machine collapsed at 150,000 operations a second, to 336 pops a second of 25,000. Each link had its own detector, with fixed times. Once the machine was full, every ping was late,
so every gateway dialled all far replicas of all shards, changed to whichever answered first, and sent its batches again. In six seconds the sockets went from 149,000 to 262,000, and there were 31,384 such resends.
Witnesses did the same on a smaller scale: one that was 5 ms late was pinged, and the next was asked too, up to all twelve.

No simulated scene had shown this. Finite nodes had cores of their own, so one node's reaction cost the others nothing. And one simulated command stood for 50, which made a ping fifty times too cheap beside it.
`fleet.rs` in the simulator's tests now has 40 nodes on shared cores, with commands that stand for five. It collapses as the real machine does, and does not recover when the load falls again.

| 48 simulated nodes, 4 s at eight times a light load and 6 s at the light load again | Before | After |
|---|---|---|
| Mixed operations a second under that load | 874 | 15,091 |
| Pops a second, of 96: under that load, and at the end | 0 and 0 | 81 and 99 |
| Links dialled, of which 576 are always needed | 2,304 | 576 |
| Batches sent again | 148 | 0 |

## Options

| | Verdict |
|---|---|
| Longer fixed times | A silent death would always cost them. Not built |
| Each link learns its own delays | It did, and still does. But a link is pinged a few times a second at most, and the first late ping already starts the detour |
| Count the pings that are still out, as well as those that were answered | It would act sooner. But neighbours that die together would then pass for load, and keep each other from being left. Not built |
| The second-slowest answer among the neighbours, and one detour in 50 ms | This was the first trial. Of 60 neighbours two are often slow, and a rack of 20 would wait a second for its last detour |
| **The slowest answer but for one neighbour and one in sixteen, and eight dials at a time** | Built. The ration needs no timer, since a dial takes longer under load by itself |

Four of ten neighbours that lose power together cost a client 380 ms in the simulator, as one does. A region's silent death costs the others 286 to 333 ms, as before.
A process whose links close is now suspected without waiting for its silence, which took that case from 286 to 297 ms down to 256 to 267.

A gateway used to leave a backlogged replica for any other, and to come back at the next pong. Both moves send every open batch again. It now remembers a delay for up to 3 s, and leaves only for a replica
whose pings take half as long. Where a whole shard is overloaded, none does.

Most seals on the full machine were of stragglers. A heartbeat counted as late from 20 ms past its promise, so a replica with stalls of 120 ms had all the lateness, and its peers with stalls of 60 had none.
That tolerance is now twice the delay that the judge itself, or two of its peers, have lately had.

A shard has too few replicas to learn this by itself: one of them stalls, and the other three have seen nothing. On a host that withheld 8 to 20 of its 32 cores, 240 processes suspected a lane 33 to 165 times in a run.
So gateways pass their company's delay on, in packets that they send anyway. A replica uses it as a judge, and does not plead it for itself. A region that is late alone thus still has its lanes sealed by the others.

## On real processes

`waybill measure local load-240 --bench '--keys 1000000 --duration 6'` on a quiet 32-core machine, at `c7fc1496`. That build also has the tick, one thread for a light node, and no gossip, so the gain is not this entry's alone.

| | Pops a second, of 25,000 | Pops failed | Worst pop p99, ms | Reads a second, of 135,000 | Seals |
|---|---|---|---|---|---|
| Run 1 | 26,332 | 2,067 | 1,380 | 135,650 | 0 |
| Run 2 | 23,204 | 15,842 | 1,898 | 136,100 | 0 |
| Run 3 | 1,609 | 140,983 | 1,411 | 133,423 | 0 |

No lane is sealed any more, and the reads hold. But **the target of 250 ms with none failed is missed**, and twice that load was not tried. The nodes take 25.8 cores, so the machine is full. Our guess is that the hot shard's
replicas then get less than they need, and that pops are refused once its commits near 1.3 s. Nothing yet makes other nodes shed reads for its sake.

## What did not help

A node that is slow only under load gets its gateways back whenever its lane opens again. We had them wait until little was in flight, and begin with a first window ([the patch](trials/return-with-a-first-window.patch)).
Eight drills with a slow way out gave the same results to within 40 ms. Drill 13 fails earlier than that: with doubled RTTs, the seal takes so long that the writes have too little time left for a second copy.

## Loops

| Loop | Verdict |
|---|---|
| Lateness | Gone. It had a queue of probes, its own estimate of a commit, and a count of steady ones. The write window has that estimate anyway, and one empty batch at a time now feeds it while pops wait. Pops also wait sooner: once a batch has been out for half of the time that they have left, and not after 1.3 s |
| Key sampler | Gone. A reservoir has the right size without knowing the last window's load |
| Rest on TCP | Gone. It doubled from 8 to 64 s, and is now 16 s. More probations showed that one can pass by luck at 10% loss, and then delay messages by 600 ms. So one that follows a rest now also fails if the path still loses 5% |
| Crowded detour | Kept. In its place we let a crowded detour have no more reads until it had dealt with those that it had ([the patch](trials/drain-a-crowded-detour.patch)). The reads of the region that took the detour then had a p50 of 211 ms and a p99 of 2 s, and 62 failed, where none does |
