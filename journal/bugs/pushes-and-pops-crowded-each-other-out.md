# Pushes and pops crowded each other out

**Found by** an independent test of the limits.

**How it showed.** At twice its peak the whole job did half of it, and a bare queue ran empty while its pushes starved.

**Cause, fix and cost** are in [credit.md](../credit.md). It is mended only in part.

An independent test of that fix found three faults in it. A connection whose pops had once been refused stood last for ever, also with other writes. And a pop was refused for its wait behind a blocking one. Both are mended. And beside a flood of other writes, one slow worker held all pushes to its own pace. Pushes now need credit only while pops are a sixteenth of the bytes. The third has no test of its own.

**Tests.** `crates/gateway/tests/pipelines/overload.rs`, with two `known_bug_` tests. The writers' longer slice and the time for a late decision have none.
