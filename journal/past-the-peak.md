# The whole job past its peak

**The target is missed.** At about twice its peak load, a cluster books 47% of its peak, where 90% is the aim. At eleven times it books 30%.

Three shards had five cores, and the generator three others, on a quiet machine. Each cell has three runs, in turn, of the builds before and after [these](bugs/bookings-starved-behind-pushes.md) [fixes](bugs/one-slow-commit-refused-a-whole-line.md).

| Jobs booked a second | Before | After | The booking's own p99, before and after, ms |
|---|---|---|---|
| `--closed`, the peak | 7,822; 8,683; 9,161 | 8,738; 9,049; 9,145 | 395 to 446; 377 to 423 |
| `--rate 20000` | 3,248; 3,641; 4,044 | 4,222; 4,301; 4,313 | 2,732 to 5,136; 1,227 to 1,399 |
| `--rate 100000` | 1,544; 1,611; 1,751 | 2,541; 2,716; 3,002 | 5,259 to 7,455; 1,907 to 2,095 |
| `--closed --count 10` | 2,823; 3,890; 5,124 | 6,308; 8,466; 10,889 | 6,136 to 11,502; 1,636 to 2,339 |

At 5,000 jobs a second on twenty cores, the job's p99 was 361, 363 and 367 ms before, and 355, 359 and 365 after. The builds were from before bookings of over 512 bytes were left out of the pops' room. No booking was refused, and no job lost or doubled.

## What stands in the way

1. **Pushes outrun jobs.** At twice the load the cluster still admits about 12,000 pushes a second, beside 4,300 bookings. Other writes are sure of half of each window's bytes, and a push is smaller than a take and its booking.
   They keep commits at about 500 ms, where the peak has 280. A worker needs two in a row, so 5,000 workers cannot do more than 5,000 jobs a second.
2. **Refusing costs about as much as serving.** Every push is parsed, planned and kept for its time before it is refused, on the cores that the replicas need.

A smaller share for other writes would starve the pushes of a queue whose pops find nothing, as already happens to an overloaded bare queue. The share would have to follow whether takes find jobs. That has not been tried.
