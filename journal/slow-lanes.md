# One bad link or slow node sets everyone's tail

> **Partly replaced.** Every lane now has [a head start](head-starts.md), not only a far one, and a node that stutters [gives up its lane](stragglers.md).

## The problem

A write waits for every open lane. To see what that costs, `waybill-sim latency rough` runs the real order
in virtual time, with links that stall as TCP does. Each region writes 500 envelopes a second for a minute.
Figures are p99 in ms for us-east / us-west / eu / ap; a calm network gives 111 / 112 / 142 / 152.

## A link that stalls

*Lossy link*: between us-east and us-west, one message in 1,000 stalls the stream for 260 ms. *Loss*: on
every link, one in 10,000 stalls it for a round trip.

| Remedy | Lossy link | Loss | False seals under loss | Messages a second |
|---|---|---|---|---|
| Relay when a peer says that it is deaf | 277 / 284 / 150 / 150 | 304 / 824 / 8015 / 1890 | 25 | 5,800 |
| + promises passed on in every beat | 277 / 281 / 150 / 150 | 178 / 146 / 190 / 202 | 0 | 6,100 |
| + fetch a known gap after 5 ms, not 30 | 271 / 280 / 150 / 150 | 154 / 165 / 182 / 208 | 0 | 6,200 |
| Relay everything, always | 151 / 146 / 150 / 150 | 150 / 144 / 162 / 172 | 2 | 17,800 |
| **Promises passed on, and fetch as soon as a link goes quiet** | 152 / 147 / 152 / 152 | 138 / 142 / 151 / 162 | 0 | 2,600 |

The last row also has the wider beat spacing of [beat-intervals.md](beat-intervals.md). That is why it
sends fewer messages, and with fewer messages it meets fewer losses, so only its first column compares
fairly. The seconds in the first row are lanes backing off; real clients would have gone through another.

Passing on promises costs a few bytes, and turns a stall into a delay instead of a seal. We expected quicker
repair to do the rest, and it did nothing. The time went in *learning* of the gap, from a third replica's
beat, and only then asking. Relaying everything works, at three times the traffic. Asking a third replica
blindly, after 30 ms of silence, does as well and costs nothing on a healthy network. Commit 6354163
removed the two losers.

## A node that is slow but alive

Everything that ap sends is 300 ms late, from a quarter of the way in. Other regions:

| Remedy | p50 | p99 | Seals |
|---|---|---|---|
| Seal a trailing lane | 234 / 258 / 268 | 236 / 260 / 270 | 2 |
| The same, with no allowance for trailing | 234 / 258 / 268 | 236 / 260 / 270 | 2 |
| A head start, and never seal for trailing | 100 / 140 / 140 | 380 / 404 / 414 | 1 |
| **Both** | 100 / 140 / 140 | 176 / 224 / 221 | 2 |

Closing the lane sooner was the obvious remedy, and it does not help. Once the lag has lasted, it cannot be
told from distance; the lane reopens and is waited for again. Closing it for good would punish any region
that really is far away.

Better to avoid the wait. A far replica's own writes take a long round trip whatever it does, so it can
stamp them *ahead*, by as much as it is farther from a majority than anyone else. They are then saved before
the others come to wait for them. With ap 300 ms from everywhere, the others go from 180 / 180 / 190 to
111 / 141 / 141, as if it were not there; ap itself pays 336 for 300. The seal covers the second or two
before the new round trip has been measured.

## What remains

| | p99 | Slowest | Seals |
|---|---|---|---|
| Up to 10 ms of jitter each way | 129 / 130 / 160 / 168 | 170 | 0 |
| Up to 50 ms | 207 / 208 / 236 / 243 | 248 | 0 |
| Round trips doubled, and up to 50 ms | 318 / 318 / 377 / 393 | 398 | 0 |
| ap freezes for up to 60 ms, twice a second | 112 / 139 / 142 | 143 | 0 |
| Up to 150 ms | 185 / 162 / 187 | 240 | 2 |
| Up to 400 ms | 282 / 274 / 298 | 424 | 10 |
| Every node freezes for up to 200 ms | 319 / 326 / 357 / 348 | 654 | 1 |

Jitter costs nearly its maximum on each hop, because a late packet holds up those behind it. A node that
freezes holds up its shard until it wakes or is sealed; nothing here removes that.

Patience stretches to twice the longest recent gap, but by how much depends on whose gap it was. One peer's
stutter earns it 210 ms at most, since everyone waits meanwhile. When this process is woken late, or several
peers stutter, the trouble is general and sealing cannot help, so it may reach 2 s. That is why the starved
machine sealed once in a minute.
