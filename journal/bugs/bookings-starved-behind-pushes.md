# Bookings starved behind pushes and large writes

**Found by** an independent test of the limits.

**How it showed.** Beside 3,000 clients that stored 400 kB each, a job of 500 a second fell to about 100, and a booking took up to 12 s. With 14,000 workers, or ten jobs for each take, a cluster did a third of its peak.

**Causes.**

1. Only takes went first. So workers leased more jobs, while their bookings stood in line with the producers.
2. A turn is for one whole write, so a small one waited for hundreds of large ones.
3. A waiting bundle was made anew at every look for room, which was half of the nodes' CPU.
4. A request across shards needed free room in all its shards at once, and not just the room for which its line is served. We saw this only after fixing the first: each commit then had the whole line served in vain.

**Fix.** A booking counts as a pop, with its holds and parts. While small and large writes both wait, each kind gets as many bytes as the other. A bundle remembers the shard that had no room.
Beside the large writers the job then did 452 a second, in one run. [past-the-peak.md](../past-the-peak.md) has the rest. The parts were not measured apart.

**Tests.** `a_booking_passes_a_line_of_pushes` and `a_small_write_does_not_wait_for_a_whole_line_of_large_ones`. The third cause has none.

**Cost.** Pops share their half of a window with bookings. A second test found that results of 8 kB, on narrow links, then had a third of the takes refused. So only a booking of up to 512 bytes counts as a pop.
No take is then refused there. A small write still waits 5 s behind such bookings, as it did before, since they are under the 16 KiB of a large write.
