# `status` said HEALTHY while every push got `OOM`

**Fixed.**

**Cause.** A node reported the `limits.max_memory` of the file that it had last reloaded, while it enforced the one that it had started with.

**Fix.** It reports the limit that its replica enforces, and every setting that it reads only at a start. `status` compares those with its own file and with the node's, and names the differences in `awaits-restart`. The names come from the settings' own types, so a new setting needs no list.

Three more states refused every write with no finding until a client tried. One replica had a lower limit than the one that was looked at (`memory-full` now goes by the lowest). A node had no room for a client (`clients-full`). A node could write to no replica of a shard (`no-writes`).

**Test.** The last two in `monitor/tests/findings.rs`.
