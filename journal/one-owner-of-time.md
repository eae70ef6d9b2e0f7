# One owner of time

**Decision.** Only `clock` and `host/time` look for pauses and jumps. All threads pass their readings through one watch, so a long turn is no gap. The gateway is told the bounds, how late its turn is, and a list of
corrections to the ages of requests. [docs/clocks.md](../docs/internals/clocks.md#the-age-of-a-reply) has the rules.

## The problem

The gateway had four detectors of its own: its tick's lateness with two thresholds, `suspensions` (383 lines), `freezes` (80) and `ages` (57). Each followed the cluster's time for itself, and a reply's age was counted twice.
Every fix had to be made in two or three of them.

A long turn also looked like a jump of both clocks. After 50 ms the node pinged all its peers, which is 62 in the fleet, and held its commits back until they had answered. After 400 ms the gateway pinged every shard and sent no write
meanwhile, and after 500 ms the node dropped its proof. So load caused work and refusals.

## Options

| Option | Why, or why not |
|---|---|
| Tell a long turn from a jump by the thread's CPU time | The kernel counts that by the same counter, so it jumps too. Not built. |
| **One watch for all threads** | Built. If any thread reads the clock every 50 ms, it has not jumped by more. A starved process still has gaps. |
| After a gap, ping only the shard and a few neighbours | It would weaken the region's majority. Not built. |
| **After a gap, ping the shard at once, and the region at most every 250 ms** | Built. |
| Confirm a reply only once the node's own proof rests on pings that left after it, and never take one back | It needs no statuses. But a node whose own shard has no majority could confirm nothing for other shards. Not built. |
| The same with the witness's proof | A witness that thaws a moment after the node would pass its old proof off as new. Not built. |
| **One expectation of the cluster's clock, which bounds, witnesses and statuses all correct** | Built. A status counts as a lower bound, less 0.6 s for its head start. |

The corrections are signed. A gap takes its length off all earlier requests, and what the cluster's clock then regains is added to all that have come so far. So a pause counts once for a request that waited it out,
with no special case, and the same list gives the age of a `WB.ONCE`.

## What went

The two files, and the rules `GainsAddUp` and `SetClocksMayHideGaps`. Gains of order time now add up by themselves. A wall clock that is set back counted for 0.6 s, because order time could not show less, but the bounds do.
What is left of that rule is for a node that has not yet been told the time.

Every scene of freezes and suspensions passes. One check that a rule is needed no longer holds for five freezes of 250 ms, since order time now shows their sum too.

## What went wrong

A turn reads the clocks twice. The second reading saw no gap, and so excused the one that the first had found, before the clock had acted on it. A sweep found that at once: a region that jumped by 0.7 s kept its time.
The clock now acts on a long gap as soon as it is told of it.

## What stays

`replica/stall.rs`, `transport/link/lateness.rs`, `order/liveness/patience.rs` and `host/clients/delivery.rs` each still limit what one step adds to a timeout. None of them starts any work.
The event loop reads its sockets a second time if 20 ms have passed since the poll, which only makes its batch larger.
