# The job at full size

## The questions

[The first run on 240 machines](where-the-time-goes.md) timed the job alone, and the reads beside a bare queue. One machine cannot answer these, since it has no hosts that withhold cores, no tunnel, and a tenth of the fleet's CPU.

1. A commit took 70 to 80 ms over its limit there, with idle cores. How much of that is the network's own, and how much is ours? 64 machines answer that, with the fleet's load on each and the whole job.
2. After the changes, how long does the job take beside 2 million operations a second and 300 GB, and does anything fail when a replica of the queue starves or dies, or a region is cut off? That takes 240.
