# Known bugs

This is the list of what is known to be wrong today, worst first. The linked entries have the details and some lesser limits.
A seed replays with `waybill-sim cluster --replay SEED`, on the commit that is named.

## A job can be lost without a ledger entry

- **A suspended machine cannot tell that its reply is late.** A client that has timed out and kept its socket then loses the job. The
  simulator's judge [excuses this](audit.md#excuses-that-cover-a-fault-of-the-system). Without the excuse, 12 of 400 stormy seeds with `--only --clocks --schedulers` failed.
- **A node does not see every [follow-up](follow-ups.md#still-open).** It misses one that goes to another node, begins over 2 s late or fails in a proxy. Seed 3115
  showed the first case, and the workload now avoids it. A lone pop's receipt still ends with its delivery.

## Wrong answers

- **A minority's monotonic clocks can still end a key or lease early**, by under a second in the cases that we have seen. [The clock's entry](order-time-and-calendar.md#what-is-still-known) lists them.
  Seed 3000447 still fails: a clock jumped by 140 ms while its replicas' thread was stalled, and local reads use the old proof meanwhile.
  Two seeds of the clock's own simulator fail beyond the 100 that CI runs: 626 and 907.
- **A pipeline can have a hole** behind an `OOM` that the gateway cannot foresee, or on a connection that sends on for a second after an error without a pause.

## Errors with no fault, and stalls

- A read fails after 0.5 s if its replicas lacked the time for only a moment, because a gateway never asks a replica again that has refused it. A step of the wall
  clocks can cause that (seeds 3002263 and 3001990 at `82b572e`). Asking again after 250 ms cured both seeds. We left that out, since it is one more timer, and it
  delays the refusal if the replica then stays silent. A replica's status should say that it has the time again.
- Suspensions with pings in flight gave a node false RTTs. Its clock then stayed about 47 ms behind, and one lane stayed closed (seed 3000203 at `82b572e`).
- Seed 52134 with `--only --resizing --clocks --weather stormy` never recovers while most wall clocks are wrong.
- Another client's costly commands can get a pipeline across shards [refused](waiting-writes.md#what-is-left). So can a move's [brake](short-hand-overs.md#what-is-still-weak), on links so slow that one value makes a pass long.
- Two contrived scripts take [over 100 ms](patching-lua.md#still-known) for 48 ms charged.
- The disk once passed [its bound](disk-bound.md) by 25 KB, on an overloaded machine.

## Suspected from reading, and not tried

- Receipts that follow-ups renew do not count towards `max_memory`, and listing thousands of them at once takes quadratic time.
- A shard that is restored from another cluster's backup may keep its expiries in that cluster's order time.

## How often default seeds fail

No sweep of 20,000 has passed. Fixes landed between these, and the judge of clocks became stricter.

| Commit | Seeds | Failed | |
|---|---|---|---|
| `c61e7a3` | 4,000 from 1000000 | 8 | One lost a job after an undone restore, and one gave a stale read after a cold start. Both are fixed |
| `82b572e` | 3,000 from 3000000 | 7 | All drew clock faults. Four could end lives early, and three of those are fixed. Two refused a read, and one stalled a lane |
| `2bb0fac` | About 1,150 from 4000000 | 3 | All are fixed. One was the simulator's fault, and ended the sweep |
