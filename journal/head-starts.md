# Stamping ahead of the clock

**Each replica stamps, promises and vouches ahead of the cluster's clock, by the time that the other replicas need to
learn that its envelope is saved, plus a margin.** It works that out from measured RTTs. Nothing has to be agreed.

## The problem

A linearizable read includes every write up to the clock. With envelopes stamped at the clock, the horizon trails it by the
longest one-way trip, 70 to 75 ms on the default network, and every read would wait that long. A write takes 110 ms
or more anyway, so its time may as well be the time at which it is done.

## Which replicas to allow for

Figures are in ms for us-east / us-west / eu / ap, from `waybill-sim latency` with 500 envelopes a second in each region.

| | No head start | Every replica | **Every other replica** |
|---|---|---|---|
| Head start | | 118 / 118 / 148 / 158 | 118 / 118 / 123 / 123 |
| Write p99 | 111 / 112 / 142 / 152 | 118 / 118 / 148 / 158 | 118 / 118 / 142 / 152 |
| Longest wait for the horizon | | 0 | 0 |
| Longest wait of a read of a key being written | | 0 | 28 |
| Slowest write when us-east is killed | 295 | 336 | 301 |
| The same when its disk hangs | 302 | 344 | 309 |
| Write p99 with a lossy link between us-east and us-west | 152 / 147 / 152 / 152 | 152 / 146 / 182 / 187 | 152 / 146 / 157 / 152 |

A far replica is the last to learn that its own envelope is saved. Allowing for that too is the only way in which no read
ever waits. But it puts ap's stamps 40 ms ahead of us-east's, so a write in ap comes after whatever us-east writes in the
*next* 40 ms. Whenever us-east dies or is late, ap's writes wait those 40 ms longer. We had not foreseen that. Two fault
tests caught it, which allow 320 ms for a failover and a p99 of 170 ms on a lossy link.

We looked for the 40 ms elsewhere, and did not find them. A patience of 50, 45 or 40 ms all gave 321 ms for the kill, because a
lane also gets the time that its promises need to come round by a third replica. On the lossy link the third
acknowledgement cannot reach ap sooner than 145 ms after the envelope left us-west, whatever the protocol does.

So a replica allows for itself only as long as the quickest lane takes. On a network of equal RTTs the two forms are the same.

### Then both, by turns

That choice was made on the hot queue, which has no reads. In `mixed` the top keys are written hundreds of times a second from
every region, so eu and ap always have a write of their own pending, and every read of such a key there would wait 18 or 28 ms.
The target is 2. Neither form is best for both loads, so a replica now takes the longer head start for a minute after a read has
had to wait for a write. A shard of queues keeps the quicker failover, and a shard with hot keys gets its reads.

## What else it had to cover

- **The heartbeat interval.** With three replicas an envelope is saved everywhere after about one one-way trip, so a promise
  would run out before the next one arrived. The head start is at least the longest one-way trip plus that interval.
- **One region.** There the interval would make a 1 ms write take 25 ms. So it is left out, and a read that finds the horizon
  behind asks for heartbeats. On a wide network asking cannot help, since the heartbeats are on their way, and nothing is sent.
- **Restarts.** A start waited for the wall clock to pass every time that it had heard. Running peers are now always
  ahead of the wall clock, so it waits for their times as well.

## What it costs

| | Write p99 | Wait for the horizon, p99 / longest | Wait for a key being written, longest |
|---|---|---|---|
| All RTTs 60 | 68 | 0 / 0 | 0 |
| All RTTs 150 | 158 | 0 / 0 | 0 |
| RTTs doubled | 228 / 228 / 282 / 302 | 0 / 0 | 64 |
| Up to 10 ms of jitter each way | 129 / 130 / 160 / 168 | 0 / 0 | 45 |
| Up to 50 ms | 205 / 208 / 236 / 243 | 9 / 25 | 114 |
| ap 300 ms from the rest | 188 / 188 / 198 / 302 | 0 / 0 | 103 |

The RTTs are minima, so that a loaded or stuttering replica cannot lengthen everyone's writes. The price is that jitter is
not covered, except by raising `commit_margin`.

A far replica now costs everyone: the last row was 111 / 142 / 142 / 337 with the [earlier head start](slow-lanes.md), which
only a far replica had. That is the price of local reads in the far region.

## Covering jitter

On 16 VMs, 15% of Zipf reads waited, for 3.7 ms on average, and a fixed margin that suits a quiet machine cannot suit those. So while a
replica has contended reads, its margin grows whenever one of its envelopes is overdue. A feedback loop must beat doing without it. These are
from the ordering simulator, over 20 s, with contended reads in every region:

| Jitter each way, up to | Share of the time in which a hot key's read waits: fixed; growing | That wait's p99, ms | Write p99 in us-east, ms |
|---|---|---|---|
| 0 or 3 ms | 0; 0 | 0; 0 | 118; 118 |
| 10 ms | 66%; 1.9% | 8.1; 0.9 | 129; 134 |
| 20 ms | 85%; 2.6% | 23; 11 | 148; 154 |
| 50 ms | 88%; 30% | 69; 67 | 206; 214 |

Our first idea was for a replica to react to any late envelope. But us-east's envelopes are late only as seen from ap, and only us-east can
stamp them further ahead. So each replica watches how long its own take to be saved, which crosses two links and a disk just the same.
