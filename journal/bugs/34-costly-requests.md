# 34. Three kinds of request stopped a shard for 0.5 to 4 s

**Fixed.**

**How it showed.** Each was one `MULTI`. 280 `LINDEX` took 4 s on a list that `LSET` or `LREM` had left with each item alone in a block. 1,100 `LINDEX` took up to 1.7 s on a list whose large items came first.
And 110 times copying 16 MiB over a short string that had been read, and deleting it, took 0.8 s. A sibling, 30,000 `LINDEX` among 4,000 empty items in a list that was large on average, took about 0.15 s.

**Cause.** Blocks and groups were split and never joined, but priced as if full. A seek was priced by the list's average item. Receipts hashed a removed string on the assumption that reading it had paid for that.

**Fix.** Small neighbours are joined after `LSET`, `LINSERT`, `LREM` and `XDEL`, and where a checkpoint's delta or a move splices a list. That makes one block for each 2 KiB a true bound, and a seek pays for that many, or one for each item
that it passes if those are fewer. It also pays for a last block that is full of tiny items. A string that is noted for a receipt pays for its size. A trim also no longer sums its last group again for each block.

**Cost.** A seek far into a long list of middling items is priced up to 20 times higher, at most 4 ms for 2 GB, so fewer fit in one request. Each edit in a list looks at up to three groups. The new prices change what a log means.

**Test.** The tests in `keyspace/src/collections/list/tidy.rs`, and `removing_a_large_string_is_paid_for_even_if_a_short_one_was_read` in `machine`.
An independent check compared 60,000 random edits of lists and sorted sets with Redis, among rollbacks and restarts, and found no difference. It found no price that depends on a replica's blocks.
