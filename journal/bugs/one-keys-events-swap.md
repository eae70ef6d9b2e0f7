# One key's `expired` event could come before its `set`

**Fixed.** Found by an independent check of recorded requests. 0.2.0 does the same.

**How it shows.** `MULTI; SET {b}k 1; SET {a}k 1 PX 900; EXEC` ran in a loop, and the replicas of `{b}`'s shard paused for 5 s. In about 60 of 4,000 cases, a subscriber got `expired` and then `set` for `{a}k`, and stayed connected.

**Cause.** The shard that decides a request across shards publishes the events of all its keys, and a key's own shard publishes `expired`.
Subscribers go on without a shard that is out of reach. `Hearing::admits` lets a late notification pass, as if all of a key's events came from one shard.

Two more cases have the same cause: the key's own shard is passed over while another decides a request that writes the key, or its slot moves out of a shard that is passed over.

| Option | Outcome |
|---|---|
| Disconnect at a late notification | A shard's return could cost [the `expired` events of its whole outage](messages-swapped-around-a-paused-shard.md). |
| Disconnect only if the key is another shard's | That still costs those events wherever transactions cross shards, and misses the case in which the key's own shard is late. |
| The holder publishes at the release | This was the plan, and [it was built](../trials/events-at-the-release.patch). It gave `set` and then `expired`, with no disconnection. But a guest's events then come a commit after the reply, and with no fault at all a `RENAME` across shards gave `rename_to` before `rename_from`. It also needs a level, puts the events in both logs, and leaves the moved slot. |
| Disconnect only if a later event of that key has gone ahead | Chosen. |

**Fix.** While a node's feed runs ahead of some shard, it notes the key, the shard and the time of each notification that it releases. A late one is *overtaken* if another shard's later event of its key is among those.
It then disconnects the subscribers that have had any later notification, as the promise says. Nothing changes while all shards are heard, and no level is needed.

**Cost.** An outage takes up to about 8 MB on a node with subscribers. Beyond 200,000 keys it notes only slots, so a late event of a request across shards can then disconnect needlessly. A shard's own events cannot, unless another has published in their slot.

**Tests.** The three named `a_keys_events_do_not_swap_…`. `the_events_of_a_request_across_shards_come_in_order_and_ahead_of_a_later_unsubscribe` fails with the patch above.
