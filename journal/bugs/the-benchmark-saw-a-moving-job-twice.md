# The benchmark saw a moving job twice

**Found by** an independent test of the limits, and traced by one of the jobs.

**How it showed.** One overloaded run of `waybill bench whole-job --drain 1` ended with 111 jobs "duplicated". With `--drain 0`, two runs of six did.

**Cause.** The judge reads the list, the leases and the bookings one after the other, while takes of the connections that it has just closed still commit. It asked again about a job that was booked and leased, but not about one that was listed and leased.
In those runs no job was taken, booked or listed twice, and 34 reads of the list and its leases in one `MULTI` had no job in both.

**Fix.** It asks again, for up to 20 s, while all the duplicates are jobs that it saw at two stages. One that is really there twice stays, and is counted. A second reader saw that a late take could turn it into two leases, so those now count too.

**Test.** None but that load.

**Again in `hot-queue`.** Overloaded runs ended with thousands "duplicated". A late pop can put a job in the ledger between the reads of the list and of the ledger, so that now counts as two stages too. Twelve runs of the comparison since have had none, but their servers had also changed.

**And between the pages of a list.** One later run of `queue-twice-direct` failed its judge, and its counts were not kept. We ran 20 more at twice the peak, with a judge that printed each read. In 5, the first read had 90 to 3,285 duplicates, all of them jobs on two pages of the list, and at least as many lost.
That is what undelivered jobs would cause by going back to the head between two `LRANGE`s. In every run a later read had no job lost, doubled or invented, and no job was ever delivered twice, or delivered and listed.
The judge read again only because jobs seemed lost. If the unseen jobs' pushes had not been acknowledged, it would have stopped and failed. That probably happened in the one run, but we did not see it again.
It now reads again for such duplicates too. One that is really there twice stays, unless a late pop takes a copy meanwhile.
