# 20. Reads were stale, and writes out of order, after one node's suspension or jump

**Fixed.** A fault that leaves its node no evidence is [bug 21](21-one-machines-clock.md).

**How it showed.** A node that woke from a suspension read a value that had been overwritten a second before, though its kernel and its wall clock both showed the gap. After both clocks of a node jumped by 0.4 s, other regions missed writes that it had confirmed.

**Cause.** The node kept its proof of the cluster's clock. After a suspension its `latest` was too early, and after a jump its `earliest` was too late.

**Fix.** [Evidence against a clock](../../docs/internals/clocks.md#evidence-against-a-clock) suspends what rests on it. The monotonic clock includes the kernel's sleep. After a leap of the wall clock the replicas' requests wait until the peers have answered new pings (`host/time/hold.rs`). They wait and are not rejected, since a batch that is sent again can lose its place in a pipeline. A gap between two turns does not count for `earliest` until then either.

**Cost.** A step of a wall clock, either way, holds that node's commands for a round trip. A stall of over 50 ms delays its commits by up to a round trip more. Each reading of the monotonic clock reads two more clocks, and a node with peers takes a turn at least every 30 ms.

**Test.** `sim/tests/cluster/freezes.rs`.

An independent check found two more faults, and both are fixed.

- Two nodes of five were suspended together, and a third was lost meanwhile. Its last answer and their own votes made a majority, so they proved a time 4 s in the past, and vouched for each other's stale reads. Answers from before a standstill are now dropped as soon as newer ones make a majority. The test is `two_suspended_nodes_make_no_majority_with_an_old_answer`.
- A thread that lost its core between reading the two clocks took that for a leap, so a busy node held its commands for a round trip with no fault. It now reads them again, which costs one more reading each time. The test is in `node/clock.rs`.

Stormy seed 17100795 then gave a stale read. A region was suspended for 1.9 s, and its wall clocks were set back by 20 s meanwhile, so none of them gained. A wall clock that goes back now counts as evidence too, since it can hide any gap.
The test is `nor_does_one_whose_wall_clock_was_set_back_meanwhile`. An independent check found that single steps back fail nothing.

## Wall clocks that keep stepping

If every wall clock stepped by over 20 ms again and again, less than a round trip apart, nearly all requests failed until that stopped. Each step held its node's requests until the peers had answered, and the next came first.
To ignore a step would bring the stale reads back, since a node cannot tell it from a suspension.

But a request only needs a `latest` that rests on pings which left after it came. A later step cannot spoil that. So a step no longer puts off the round of pings that is under way, and each round releases the requests that came before it.
They wait for two round trips at most. The tests are `commands_are_served_while_every_wall_clock_keeps_stepping_back` and the one after it.
