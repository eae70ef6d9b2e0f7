# `waybill restart` halted at a node that was still starting

**Fixed.**

**How it showed.** In an independent check of upgrades, a roll of nodes with long logs stopped with "it takes no such request at present".

**Cause.** `restart` repeats its request until the node has a new life and serves. A node had no handler for that request until it had replayed its log, so it refused, and any refusal ends a roll.

**Fix.** A node that is starting answers with its condition. `restart` also passes over that one refusal, which nodes of 0.2.0 still give on the way back from an upgrade.

**Cost.** None.

**Test.** `a_node_that_is_still_starting_does_not_refuse_a_restart`, in `crates/node/src/news/desk.rs`.
