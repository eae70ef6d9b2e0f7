# Rivals depended on shard 0

**Found by** two independent checks of requests across shards.

**How it showed.** Rival transactions had keys in shards 1 and 2. They got `OOM` while shard 0 was full, and their keys could not be read or written once it was down.

**Cause.** Requests share a hold only if they have the same decider, and a connection that had met any rival chose slot 0 for all its requests.

**Fix.** At level 3 a shard that turns a request away names the anchor of the hold. A plain write takes it, and a request across shards takes it if it is lower than its own.
Rivals could then pass an anchor back and forth for ever after its last user had gone. So an attempt says whether its anchor is borrowed, and only the others keep it on offer.

**Cost.** Requests that are linked only through a third take turns, where all shared one hold before. A request in a pipeline still takes the decider of the one ahead of it.
Until `waybill upgrade --finish`, rivals meet at slot 0 unless it is known to be full or down.

**Test.** `rivals_need_no_shard_in_which_none_of_them_has_a_key`.
