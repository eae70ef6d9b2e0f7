# A node that was formed by mistake amid an upgrade panicked at every start

**Fixed.** An independent check of the operator's tools found it, on real processes. No release has it.

**How it showed.** All nodes ran the new program, and the upgrade was not finished. After `form` on one empty folder, that node ended with "append to a lane that is not open".

**Cause.** `form` [records a first level](a-hand-written-file-founded-at-level-2.md). The replica copied a state in which every lane had announced that level, and asked for an envelope before its lane was open.

**Fix.** It waits for its lane. That alone would have finished the upgrade unasked, so only a disk that took part in the founding raises the shard.

**Test.** `a_node_that_is_formed_by_mistake_amid_an_upgrade_joins_and_does_not_finish_it` in `crates/waybill/tests/seats/restarting.rs`.
