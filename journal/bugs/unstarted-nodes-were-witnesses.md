# Added nodes were witnesses before they had run

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** A cluster of one node added two. From `apply` on it refused every command until one of them ran, while `/ready` said yes. So did the last of seven nodes after six were added.

**Cause.** Witnesses were chosen from the cluster file alone.

**Fix.** The gateway now chooses them. An added shard's nodes count once that shard has reported, and come after the others until it is active. Until any shard has reported, all count, so a start never has fewer witnesses than before. `/ready` fails while no witness answers.

**Open.** Added nodes that have run, and stop again before they have slots, still stop a lone older one. We tried to give a node no witnesses while it alone has keys. Its reads still failed, since its replica could not show that it was up to date.
The added nodes also vote on the region's clock, and a rule for taking a vote back needs a proof that we do not have.

**Test.** `a_lone_node_does_not_wait_for_added_nodes_that_have_never_run` in `crates/waybill/tests/seats/growing.rs`.
