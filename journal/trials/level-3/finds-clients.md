# Clients and connectors

Finds on release 0.2.0 (0.2.0). The scripts use repro's `harness.py` and `_java.py` here, which fetches its jars with Maven
into `$JARS` (default `$CLIENTS`). `. ./env.sh; JARS=$PWD/try PORT=22000 python3 SCRIPT` runs one. `REDIS=1` runs it on real Redis.

## 1. After a cut of over 10 s, Redisson's client-side cache is never invalidated again

- **What happens:** Redisson (`getClientSideCaching`, RESP3, otherwise defaults) gets invalidations by `REDIRECT` to a connection that subscribes to
  `__redis__:invalidate`. Some 10 to 14 s into a cut the node closes that subscriber, and keeps the connections that redirect to it. After the heal
  every key stays stale, also those first read after the heal. The program gets no error. Still so 60 s later. The advised hold does not help.
- **Promise:** P59, B10, and P3 as the program sees it.
- **How often:** 40 of 40 keys, in every run with a cut of 16 s, and in 4 of 6 with 13 s (in the pass that was inspected, the subscriber had not been closed yet). Redisson 3.52.0 and 4.1.0. **Control** (cut of 5 s): 0. **Real Redis**, program cut off for the same time: 0.
- **Cause:** `PubSub::drop_all` (`gateway/src/node/pubsub/mod.rs`) drops every subscriber, even one whose only channel is `__redis__:invalidate`, which needs no
  feed: tracking has its own way to deal with gaps (`Tracking::lose`). `write_invalidations` (`front/pushes.rs`) then only sends `tracking-redir-broken`
  (nothing in RESP2), and Redisson does not redirect anew. That last part is Redisson's weakness, but Redis does not close that one connection in a cut.
- **Fix to try:** in `Client::lose_subscriptions`, first send a nil invalidation to a redirect's target, and close the connections that redirect to it too.
  Or spare a subscriber that has only that channel (not enough if Redisson shares it with topics).
- **Bare:** A: `CLIENT ID`, `SUBSCRIBE __redis__:invalidate`. B: `CLIENT TRACKING ON REDIRECT id`. Cut 16 s, heal. A is closed, and B goes on.
- **Script:** redisson_cache_is_never_invalidated_after_a_cut.py

## 2. What Lettuce's cache reads under `READONLY` in a cut, it keeps for good

- **What happens:** with stale reads allowed as clients.md says, Lettuce's `ClientSideCaching` (set up as in examples/events) reads during a cut. After the heal the keys are
  overwritten, and it goes on serving the old values, on an open connection.
- **Promise:** P59 as the program sees it (on the wire the invalidation does follow the reply), P79, B10.
- **How often:** a race for each key, but it showed in every run: 268, 105 and 209 of 500 keys. **Control** (read before the cut): 0. **Real Redis** replica cut off from its primary: 0.
- **Cause:** `Tracking::track` (`gateway/src/node/tracking/mod.rs`): with no `writer()`, `unsent` is `None`, so the key is invalidated at once, straight behind its value, and is then not tracked.
  Lettuce evicts on its I/O thread before the caller's thread has stored the value. On Redis that race of Lettuce's needs a write at that very moment. Here every read of the cut meets it,
  and since the cut begins by emptying the cache, all hot keys are read again.
- **Fix to try:** keep such an entry in the table, unregistered, and invalidate it (again) when the shard next has a writer. Or send those clients `Push::Everything` then, as `BCAST` clients get.
- **Bare:** `HELLO 3`, `READONLY`, `CLIENT TRACKING ON`; cut; `GET k` gives the value and `invalidate k` together. Heal; `SET k new` gives nothing.
- **Script:** lettuce_keeps_stale_reads_after_the_heal.py

## 3. After one node's polite restart, Redisson's cluster client is deaf on shard channels for good (WORST: the trigger is routine)

- **What happens:** Redisson (`useClusterServers`, defaults) on the cluster address. One node of its region is stopped for 12 s and started. Shard channels that were at that node are
  never heard again (still so 100 s later). Redisson uses shard channels by itself in cluster mode, so its `RLocalCachedMap`s there serve overwritten values, even with `ReconnectionStrategy.CLEAR`.
- **Promise:** P103, P36, P97, B10, as the program sees them. Redisson is not in P166's list.
- **How often:** every run (3.52.0 and 4.1.0), 6 of 24 channels and 3 of 12 maps. **Control** (no stop): 0. **Real Redis Cluster**, a master stopped for 12 s with failover: 0.
- **Cause:** `Topology::masters` (`gateway/src/node/topology.rs`) leaves a node that is away out of `CLUSTER NODES`, and gives its slots to existing masters. Redis lists it as
  `master,fail`, on which Redisson runs its failover. Here it takes its path for migrated slots (`checkSlotsMigration`, `reattachPubSub(slot)`), which expects the old master to be alive.
  `MONITOR` at the neighbour shows `SSUBSCRIBE s3` (the lost connection's channels are taken up), then `SUNSUBSCRIBE s3` 0.7 s later, and nothing more. So the race is Redisson's own, and the list provokes it. The fix below is untried.
  This is the opposite outcome to the known `ioredis_gets_shard_messages_twice`, and an `sunsubscribe` cannot cure it for a killed node.
- **Fix to try:** list an absent home as `master,fail`, with its slots at a master that was not listed before, as in a failover. At the least, say in clients.md that Redisson must use the plain address.
- **Bare:** stop eu-1, and compare `CLUSTER NODES` at eu-0's cluster address.
- **Script:** redisson_cluster_goes_deaf_after_a_restart.py

## 4. On a shard of the brief's size, Spring's `@CacheEvict(allEntries = true)` silently evicts nothing (no fault)

- **What happens:** Spring Data Redis 4.1.3's default cache clears with `KEYS pages::*`, does not wait, and drops errors. With 660,000 unrelated keys in the shard (40 million over 60 shards)
  and one clear a second, the 18th clear is refused (and from then on one `KEYS` in four). Nothing is thrown or logged, and the entry, which has no TTL by default, is served until some later clear succeeds.
- **Promise:** P101; cache.md says that an eviction "shows a commit later". limits.md does give the share for long requests, but no page ties it to Spring's default.
- **How often:** every run. **Control** (10,000 other keys) and **real Redis** (660,000): 40 of 40 clears work.
- **Cause:** `KEYS` is charged for every key of the shard, whatever its prefix, and `LongReads::admit` (`replica/src/long_reads.rs`) then leads to `TRYAGAIN long reads have had their share of this shard's time`.
  All clients of a replica share that ration.
- **Fix to try:** let a long read wait for its turn for libraries that never re-send (Lettuce), as writes do; or serve `KEYS` in steps on a snapshot. In cache.md, prescribe `BatchStrategies.scan` and `immediateWrites`.
- **Bare:** fill 660,000 keys, and send `KEYS pages::*` once a second.
- **Script:** spring_cache_clear_silently_does_nothing.py

## Tried, with nothing new (rough scripts and logs in try/)

- Sidekiq 6.4.1 under the hold with `reconnect_attempts: 0`, 29,588 acknowledged jobs through random kills, stops, pauses and cuts: none ran twice, and no refused one ran. Three delayed jobs were neither run nor in the ledger in the
  first run (sidekiq.md's two-step loss; my `waybill lost` call was mistyped there, so it is not known whether it names them). None in the second.
- Asynq 0.26, 1,187 tasks through 15 such faults: none twice, and each ran or was still leased or awaiting a retry.
- Jedis's cache, plain and cluster, through stops, kills, pauses and cuts. The plain client serves old values for a while after its node's polite stop, but does so on Redis too.
- Spring's message listener and stream container, and Redisson's plain topics and blocking queues, through restarts, pauses and cuts of up to 33 s.
- Rails 6.1: contended `fetch_multi`, `delete` and `delete_multi` from four regions gave no error. No faults were tried.
- 42 Redisson features against Redis, on both addresses. Two documented differences: atomic batches with `skipResult()` get `EXECABORT` (presumably `CLIENT REPLY` in `MULTI`), and `RTransaction` gets `CROSSSLOT` in database 0.
- Known B8 also shows in Redisson's cluster client: each `expired` comes three times.

## Leads

- Find 3 for Redisson's lock waiters and `RDelayedQueue`, and after a kill or a move. Find 1 for other `REDIRECT` users, and for the other kinds of `Gap`.
- Find 2 without `READONLY`, if a shard is readable while it has no writer (not seen in four cuts).
- Spring's default cache drops every error, so an `evict` that gets `TRYAGAIN` in a short cut should be lost too. cache.md advises no hold.
- Redisson re-sends after 3 s by default and is not in clients.md's table: doubled counters and re-entrant locks.
- Sidekiq 7 and 8, Rails 7, and Rails and Spring Session under faults.
