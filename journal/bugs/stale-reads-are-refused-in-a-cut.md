# Two needless refusals of stale reads

**Open, and no fix has been tried.** Found by an independent test of the manual, just before the release. Neither gives a wrong answer.

**The first read.** In a region that was idle when it was cut off, the first stale `GET` of each other shard waited 1.4 s and got `TRYAGAIN`: 4 or 5 of 18 reads in each of three runs. The next read worked. Release 0.2.1 does the same.
By the code, `OpenRead::choose` prefers far links to a near replica that says it is slow, and idle links are found dead only one after another.

**After `TIME`.** A script that has read `TIME` [holds only at that instant](time-of-reading-scripts-went-backward.md), so that becomes its connection's floor. The shards of a cut-off region stop at different times, and one that stopped sooner then refuses even a `GET` of an old key.
This is new since 0.2.1, where such scripts could see time go backward instead. A second floor, for scripts alone, would spare the other reads.

**Tests.** Both show on real processes, in `stale_reads`. Two scenes of the simulator with the same steps showed neither under 16 jitters, and we have not traced why. So the causes above come from reading the code.
