# `waybill lost` misjudged where a push could be waiting

**Fixed.** Found by an independent check of the manual's caveats.

**How it showed.** `--put-back` doubled a job whose push waited at a paused node of the scheduler's pool. And beside one dead node, no job that its neighbours had taken was named.

**Cause.** Only the node of the take was asked. It counted as cut off if any *nearest* replica was down, though it wrote through another region.

**Fix.** Every node is asked, and reports whether a write has waited there. Nothing is put back while one has such a write, is silent, or reaches no shard.

**Cost.** Beside a machine that is silent for good, `--put-back` needs `--grace`.

**Test.** `nothing_is_put_back_while_any_node_may_have_a_push_but_a_dead_one_hides_nothing` in `crates/waybill/tests/history/lost.rs`.
