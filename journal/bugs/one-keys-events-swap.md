# One key's `expired` event can come before its `set`

**Open.** Found by an independent check of recorded requests. 0.2.0 does the same.

**How it shows.** `MULTI; SET {b}k 1; SET {a}k 1 PX 900; EXEC` ran in a loop, and the replicas of `{b}`'s shard paused for 5 s. In about 60 of 4,000 cases, a subscriber got `expired` and then `set` for `{a}k`, and stayed connected.

**Cause.** The shard that decides a request across shards publishes the events of all its keys, and a key's own shard publishes `expired`.
Subscribers go on without a shard that is out of reach. `Hearing::admits` lets a late notification pass, as if all of a key's events came from one shard.

| Option | Why not |
|---|---|
| Disconnect at a late notification | A shard's return could cost [the `expired` events of its whole outage](messages-swapped-around-a-paused-shard.md). |
| Disconnect only if the key is another shard's | That still costs those events, wherever transactions cross shards. |
| The holder publishes at the release | The events would have to travel in decisions and releases, which changes the log. |

None was built.

**Test.** `known_bug_a_keys_events_swap_if_the_shard_that_decided_its_transaction_is_passed_over`.
