# Four backoffs are now fixed waits

**Decision.** Redialling, fetches, ballots and reopening no longer back off. The other loops of `order` and `replica` stay, since each but one does measurably better than going without.

## The problem

[The list](../docs/internals/feedback-loops.md) had 25 loops. Each had been tested alone, and nobody could say which were needed. `1e30c54b` puts those of `order` and `replica` behind switches, and the next commit
removes the switches. Unless it says otherwise, the numbers are from `waybill-sim overload`, which draws three distances, three jitters and two loads.

## Removed

| Backoff | In its place | Evidence |
|---|---|---|
| Reopening | At most once in 4 s | It did [no better than no wait](steady-lanes.md#reopening) |
| Ballots (`10b2e393`) | One time, from the RTTs and from the slowest disk that a majority needs (`372b3cc2`) | The backoff stood in for a time that knew only its own disk. With a dead replica, and another whose fsyncs take 300 to 1,000 ms, a write commits within 1 s and seven fsyncs |
| Fetch slack (`18e3471d`) | Two RTTs and 150 ms for each chunk | The RTT already grows with a link's queue. Thousands of `order --narrow` seeds pass |
| Redial (`68015c05`) | 100 ms while commands wait, and 500 ms otherwise | It only chose among waits of 50 ms to 1 s. We did not measure it alone |

With the last three gone, `waybill-sim latency` gave the same failover times.

## Kept

| Loop | With it | Without |
|---|---|---|
| Pace, in 8 drills with a slow way in | No write fails | 786 fail |
| Patience, in 8 drills of busy nodes | 2 seals, and no write fails | 11 seals, and 133 fail |
| Stragglers, in 16 drills with one node short of cores | Pop p99 243 ms and read p99 55 in the other regions | 273 and 86 |
| Jitter margin, in 11 drills with 10 ms of jitter | Pop p50 217 ms, and read p99 181 | 212 and 236. That is a noisy measure, and [this one](head-starts.md#covering-jitter) is clearer |
| Head start | | Not tried again. [Every read would wait 70 ms](head-starts.md) |
| Brake, in the scenes of `late_takes.rs` | Every move ends | Two scenes fail, and a move does not end |
| Parcel window, in those scenes | | A fixed 512 KiB passes them too. But that would limit every copy to 3.4 MB a second at 150 ms, where the window allows 16 times as much |
| Hand-over slack | | See below |

**The hand-over slack earned nothing that we could measure.** We moved a slot in 27 scenes, with jitter, slow disks, busy nodes and a lagging driver. With and without the doubling, the hand-overs took
the same time. (With every request 200 ms late, neither got as far as *give* in 30 s.) We kept it all the same. It is three lines, it acts only after a *take* was declined, and it is the only reason why a move must end if its first estimate is always too short.
