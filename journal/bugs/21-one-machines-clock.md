# 21. Answers rested on one machine's clock

**Fixed in part.** Two cases remain, and are argued below to have no fix.

**How it showed.** A VM that was frozen with both its clocks answered stale reads as it woke, by every route. A shard that was frozen so stamped a write below one that another shard had confirmed. After both clocks of a node jumped by 35 ms, other regions missed writes that it had confirmed.

**Cause.** Such a machine has no evidence that its bounds on the cluster's clock are wrong.

**Fix.** [A second machine vouches for the time](../../docs/internals/consistency.md#a-second-machine-vouches-for-the-time) of each read, of each write if there are several shards, and of each reply (`gateway/shards/witnesses.rs`). Reading the peers' sockets first would not do: a frozen VM's kernel is frozen too, so their news need not be queued ahead of a read.

**Cost.** An RTT inside the region. With one node in a region, or two of which one is slow, a read takes an RTT to the next region and a write up to 50 ms more. A node that reaches no other refuses commands, even for a shard of which it is the only replica.

These are medians of five turns each with `reads = "local"` and with witnesses, on twelve nodes of one machine. Its load average was about 100 on 32 cores, so they are rough.

| | p50, ms | Reads a second |
|---|---|---|
| `GET` of the node's own shard, 1 client | 0.023 to 0.063 | 21,400 to 7,100 |
| The same, 50 clients | 0.85 to 0.89 | 27,400 to 30,100 |
| The same, 16 deep | 1.4 to 1.8 | 351,000 to 290,000 |
| `GET` of another shard, 50 clients | 0.97 to 1.00 | 35,100 to 33,500 |
| `MGET` of three shards, 1 client | 0.15 to 0.23 | 2,200 to 1,400 |

In a region of two nodes, an overloaded shard now delays its neighbour: in the simulator that neighbour's reads had a p99 of 52 ms, where it was 2.5. With a neighbour short of CPU or network it was 100 to 125 ms, and nothing was refused. A third node ends that.

[What the fixes cost together](../cost-of-correctness.md) has figures from a quiet machine.

**Test.** `sim/tests/cluster/freezes.rs`, which also takes each rule out. Seeds with `--clocks` freeze one node with both its clocks.

## What has no fix

**A read is stale if every machine that it hears from was frozen with both its clocks, while the others could commit.** Take that run, and another in which there was no freeze and no write. Those machines have the same state, clocks and messages in both, so they give the same answer, and it is wrong in one. So either a read hears from a member of every write quorum, or writes wait for ever for a frozen region. Quorums span regions, so no read that stays in its region survives that region's freeze. `reads = "quorum"` does. A node and its one witness that freeze together, as on one host, are the same case in small. That is a price and no limit: more witnesses would cover more machines. The test is `limit_a_region_that_was_frozen_with_both_its_clocks_can_read_from_its_past`.

**A late reply is in no ledger if both clocks of every node stood still.** Every node has the same state, clocks and messages as in a run without the freeze, in which the reply was in time. Only the client's timer ran. A ledger that listed this reply would list every reply. The test is `limit_a_late_reply_is_in_no_ledger_if_every_clock_of_every_node_stood_still`.

An independent check found both arguments sound, and the second one's case wider than it says. It is enough that both clocks of a majority of the regions stood still while the rest were out of touch, since a majority must be able to confirm a reply without them. The test is `limit_a_late_reply_is_in_no_ledger_if_a_majority_was_frozen_out_of_touch_with_the_rest`. Both arguments take it that a node consults no clock outside the cluster. The check also stopped, stuttered and killed a witness under reads by every route, with one to three nodes a region, and no read failed.
