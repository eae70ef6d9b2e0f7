# A returned job had no TTL after many other removals

**Fixed.** Left open by [an earlier fix](returned-job-undid-persist.md).

**How it showed.** The only job of a list with a TTL went to a worker that had left, at a paused node. The shard deleted 300,000 other keys. The node woke, and the job came back in a list with no TTL.

**Cause.** An emptied key's end is in its tombstone, and a shard forgets the oldest of those.

**Fix.** From level 3 it carries over the ends of the keys that have an open receipt or an entry in the ledger, up to 32,768. They stay tombstones, so later removals, rollbacks, checkpoints and moves need nothing new.
An older `WATCH` is answered as if the tombstone were forgotten.

| Other option | Why not |
|---|---|
| Use the end that the key had at the pop | It undoes a `PERSIST`, and takes later pushes with it. |
| Leave the item in the ledger | It is promised to go back by itself. |
| A table of such ends beside the ledger | It would have to move with the slots, and follow every later write. |

**A flush is no bug.** It deletes every key, and a deleted key comes back with no TTL. An end from before the flush would remove the pushes that follow it.

**Cost.** Each thinning looks at up to 65,536 receipts and as many listed keys.

**After a move.** For some seconds the receipt is still at the giver, and a taker that removed 65,536 keys in that time forgot the end. From level 4, *take* names those keys, as many as fit one parcel: `a_returned_job_keeps_its_ttl_after_a_move_and_many_removals`.

**Test.** `an_emptied_key_gets_its_end_back_however_many_other_keys_have_gone`.
