# Rejoining a busy shard

At 25,000 pops a second a returning replica was hardly noticed. At 400,000 the slowest pop took 557 ms
against an aim of 250. We guessed that it reopened its lane too early. It did, but that was the
smaller fault.

## A catch-up that never ended
Polling a restarted node showed its lag fall to 1.4 s and stay there, for as long as the load ran. It
reopened only when the load stopped. Its unapplied envelopes hovered around 75 MB.

Envelopes that arrive ahead of a gap are set aside, up to 64 MiB for a lane, and the oldest are dropped.
A fetch asked for the gap and no more. On a lane that writes 50 MB a second the pile was always full, so
by the time that a fetch arrived, the envelope that it led up to had been dropped, and there was a new gap
of one round trip. Now a fetch stops at the pile only while that is under half full.

Nothing had shown this, since the region's writes took their detour and all answers were right. But the
shard had three working replicas, and the next fault found it so: see the table.

## Keeping pace before knocking
A replica knocked as soon as it was within about 1.3 s of the majority. Its gateways then moved to it, and
waited for it to apply the rest: 616 ms in one run. Now it must first *keep pace* for four round trips:
apply within a round trip of the majority's clocks, and have its beats echoed on time. The echoes matter
because a replica with a backlog on its links is current with all that it has heard. If no lane is open
it knocks at once, and after 5 s of being nearly there it knocks anyway.

We got this wrong twice.

- With 50 ms of jitter no replica kept pace without a break, and lanes took the full 5 s.
  `waybill-sim latency` showed it. A lapse now counts only after two round trips.
- That fix took the time between two idle beats for a lapse, so with a round trip of 2 ms lanes took 5 s
  again. A script of the cluster simulator caught it.

The price is that a region's writes take their detour 600 ms longer after every seal.

## Before and after
400,000 pops a second on a quiet 32-core machine, three runs of each in turn. eu is killed at 2 s and
started at 8; us-east is cut off at 20 s and healed at 24. The later commit also has the quicker suspicion
of [failover.md](failover.md).

    scripts/measure local open --bench "--rate 400000 --workers 400 --pipeline 50 --duration 32 \
        --fault '2:kill eu' --fault '8:start eu' --fault '20:cut us-east' --fault '24:heal'"

| | `6990aa4` | With the changes up to `a28ced4` |
|---|---|---|
| From eu's start until its lane was open, s | 12.1, 14.7, 14.8: only once us-east was cut off | 6.2, 5.8, 5.9 |
| Slowest pop elsewhere meanwhile, ms | 222, 202, 199 | 207, 268, 219 |
| Slowest pop elsewhere in us-east's cut | 830; twice no pop for 2 s | 338, 338, 338 |
| Slowest pop elsewhere as us-east returned | 181, 383, 561 | 192, 329, 200 |

So four rejoins of six met 250 ms. Both misses were in the region nearest to the returning one, which
serves its catch-up; the other two stayed under 215 ms. We suspect the donor's loop, which sends fetched
envelopes at up to 400 MB a second beside its own work, but [a later trace](catching-up.md) did not bear that out. The returning region's own
pops take about 250 ms by their detour, and up to 1 s just after their node has started.
