# 33. Drained collections kept 30 times the memory that was counted

**Fixed.**

**How it showed.** 60,000 drained lists or streams counted as 12 to 18 MiB and took about 500. Sorted sets counted as 21 and took 270.

**Cause.** Only contents count toward `max_memory`. But a list's edge blocks, its rows of blocks and of groups, and a tree's nodes never gave back room.

**Fix.** Each of those shrinks after any removal that leaves it mostly empty (`collections/list/tidy.rs`, and `give_back_room` in `collections/tree.rs`). Shapes are not replicated, so no log changes its meaning.
An independent check found that a list of about 10 KiB could still take over twice its size, since each end's room was judged alone. They are now judged together.

**Cost.** Each pop makes a few more comparisons, and a short queue copies its rest each time that it has about halved. This was not timed.

**Test.** `keyspace/tests/memory.rs` compares counted with allocated bytes for every type, after growing and after each way of draining. It allows the factor of two that the operator is asked for.
