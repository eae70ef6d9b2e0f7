# A short pause stranded reads in another region

**Fixed.** Found by an independent check of clients' records.

**How it showed.** Clients had 320 reads of 100 kB in flight to a neighbour, which was paused for 0.2 s. The links between regions carried 12.5 MB a second. The reads waited 1.4 s, and got `TRYAGAIN`.

**Cause.** They took a detour, whose answers needed over 2 s. Only new reads went back to the neighbour.

**Fix.** As soon as the nearest replica is well, it is also asked for the reads that are on a detour. The first answer counts.

**Cost.** Those reads run twice.

**Test.** `reads_come_back_from_a_detour_once_the_nearest_replica_is_well`.
