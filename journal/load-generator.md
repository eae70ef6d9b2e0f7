# A load generator that cannot flatter

**The problem.** The numbers that matter are tails, taken through faults, on a machine that the generator
shares with the cluster. `redis-benchmark` waits for each reply, so a stalled server slows the very load that
would expose it. It also checks no answers, and a queue that hands out nils or duplicates is very fast.

These choices were reasoned, not raced against each other.

- **Time from when a request was due.** In a trial against Redis, a two-second cut of one region showed as a p99
  of 2,142 ms there, since every pop that fell due during the cut carried its share of the wait.
- **File a latency under the second when it was due**, so that a slow request cannot slip out of the window.
  The same trial showed the price: the spike begins in the second *before* the fault, with the requests then
  in flight. So a report's stretches begin one second ahead of their faults.
- **Account for jobs by id, in Roaring bitmaps.** Sets from several machines intersect to find a job that two
  of them popped, which counts could not show: one duplicate and one loss cancel out. A test plants exactly that pair.
- **Sparse histograms of our own, not hdrhistogram.** A report on any stretch of any merged run needs a histogram
  for each second, region and kind of request: 36,000 for half an hour of `mixed`. Dense ones of this precision
  take tens of kilobytes each. Ours is a map from rounded-up latency to count, in thirty lines.
- **Time the generator too.** Its lag is charged to everything in a round, so it errs high. On a starved machine
  it showed that a "read p99" of 300 ms came with 232 ms of the generator's own lag.

Offering 500,000 pops and 500,000 pushes a second, 50 to a batch, kept the busiest of its five threads 22% busy.
The Redis at the other end took only 169,000 pushes a second and answered most pops with nil, so that run
exercised sending fully and checking only in part. It also showed why nils are counted apart: with them,
Redis would have seemed to serve 500,000 pops a second.

## Being fair to `WAIT 2`

`WAIT` blocks its connection. One after every write would let a producer push once per round trip, and its
backlog would grow without end, for no fault of Redis. So a connection keeps one `WAIT` in flight, which covers
all writes before it. A closed-loop worker sees exactly `LPOP`, `WAIT 2`. A pipelining producer waits up to twice
as long: with 5,000 workers, pops had a median of 196 ms and pushes 246 ms. The comparison therefore rests on
closed-loop pops.
