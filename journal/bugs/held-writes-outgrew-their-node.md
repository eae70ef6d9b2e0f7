# Held writes outgrew their node, and froze others at the heal

**Fixed.** Found by an independent check of large loads.

**How it showed.** 7,500 clients sent three million writes under `WB.HOLD` to a node that was cut off. It took over 2 GB, and died with the memory that the manual asks for.
And when a region returned with 150,000 held scripts, pops in the others stopped for over 5 s.

**Cause.** Held commands could take 2 GiB, which no rule of sizing counted. The window to the shard had grown on an earlier bulk load, and a whole such window of scripts left at once.

**Fix.** Held commands may take 256 MiB, and the rest waits unread in its sockets. The window begins anew after an outage.

**A wrong guess.** That only shortened the freeze, to between 0.7 and 2.5 s. A count just after the heal showed 2,000 scripts applied at once, and 59 if the bulk load had gone through another region.
They had left early in the cut, for a far replica whose link had yet to be found dead, and all open batches are sent again whatever the window. So a failover now narrows the window to twice what is in flight.
The count is then 59, and the pause at the heal 0.2 s. While the backlog drains, pops elsewhere took up to 0.5 s on a busy machine.

**Cost.** A node holds a few hundred thousand small writes, and its clients' sends then block. The first commits after an outage are small.

**Test.** The last four tests of `crates/gateway/tests/pipelines/turns.rs`.
