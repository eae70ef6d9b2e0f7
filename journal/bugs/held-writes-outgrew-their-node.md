# Held writes outgrew their node, and froze others at the heal

**The memory is fixed, and the freeze only shortened.** Found by an independent check of large loads.

**How it showed.** 7,500 clients sent three million writes under `WB.HOLD` to a node that was cut off. It took over 2 GB, and died with the memory that the manual asks for.
And when a region returned with 150,000 held scripts, pops in the others stopped for over 5 s.

**Cause.** Held commands could take 2 GiB, which no rule of sizing counted. The window to the shard had grown on an earlier bulk load, and a whole such window of scripts left at once.

**Fix.** Held commands may take 256 MiB, and the rest waits unread in its sockets. The window begins anew after an outage.

**What remains.** On a busy machine, the held scripts still stopped pops elsewhere for 2.1 and 2.5 s, where it was 9.2 s there before. That has not been traced.

**Cost.** A node holds a few hundred thousand small writes, and its clients' sends then block. The first commits after an outage are small.

**Test.** The last two tests of `crates/gateway/tests/pipelines/turns.rs`.
