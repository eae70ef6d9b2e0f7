# `lost` could not ask a node that is only a gateway

**Fixed.**

- **Found by** an independent test of the operator's tools, before the release.
- **How it showed.** A scheduler without ids took and pushed five jobs through such a node. `lost` called them all unproven, and exited with 3.
- **Cause.** A node was asked for its connections' takes on a shard's transfer link, and a gateway has none.
- **Fix.** It is asked on the link for news. It says how long it has run, and a shard's time turns that into the order time before which it proves nothing.
- **Test.** `history::lost::a_node_that_is_only_a_gateway_proves_its_own_pushes_and_no_others`.
