# 29. Scripts, `LMOVE` and `RENAME` grew a shard past its hard limit without end

**Fixed.**

**How it showed.** With `max_memory` at 16 MiB and a hard limit of 50, 60,000 requests took a shard to over 200 MiB, and none was refused. A script did it by deleting first. `LMOVE` and `RENAME` to long keys need no privilege.

**Cause.** Above the hard limit each request may add 4 KiB, so that workers can go on. Nothing summed that.

**Fix.** A full shard keeps the least size that its keys have had since it passed the limit. Once they are 32 MiB above that, a request may add nothing. A fixed ceiling would
stop workers from moving jobs after an operator has lowered `max_memory`.

**Cost.** One more number in the checkpoint, which an older backup may lack. At the bound, a move to a new list and a pop that would block get `OOM` until something is freed. Pops and deletes pass.

**Test.** `what_each_request_may_add_to_a_full_shard_does_not_add_up_without_end` in `machine`, and a frozen scene.
An independent check ran a dozen kinds of pop, move and delete at the bound, and all passed. A woken move, a script and a transaction that got `OOM` there left their jobs in place.
