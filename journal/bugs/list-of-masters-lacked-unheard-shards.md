# A restarted node's list of masters left out the added shards

**Fixed.** It was a lead from an independent check of a cluster that had grown.

**How it showed.** Until it had heard an added shard, a node that had just started listed only the founders' homes, with no marker. A client that scanned, counted or flushed each master of that list could skip a shard with no error.

**Cause.** The slot map begins as the cluster was founded, and the list allowed only for shards that have slots in it.

**Fix.** For the list alone, each shard that is unheard and may be active gets a token slot. The usual rules then name one of its keepers, and its home or a marker.
Putting the command off would have delayed every new cluster client for as long as that shard was down.

**A wrong first fix.** It took the token from any shard. An independent check found a healthy slot listed at a dead node, and `DBSIZE` refused for a drained shard that was down. The token is now a slot that no heard shard claims, if there is one.

**No bug.** In a cluster that was upgraded, an added shard shows level 2. It rises by itself before it takes its first slot, which a run on real processes confirmed.

**Test.** `a_list_of_masters_allows_for_the_added_shards` and the next two, in `crates/gateway/tests/pipelines/grown.rs`.
