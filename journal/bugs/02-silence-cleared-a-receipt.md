# 02. A scheduler's job was lost with no entry in the ledger

**Fixed in part.**

**How it showed.** A script removes a due job and returns it, and the client then pushes it. The job ended nowhere if the push went into a dead pooled connection, was rejected by the gateway,
met `max_clients`, waited behind a blocking pop, or went to a node that had been away for a minute or for 256 follow-ups. After restarts, 1,706 of 3,106 pushes into dead connections were lost so.
A write with no effect, another job with the same words, or another producer's equal job also counted as the push.

**Cause.** Silence cleared a receipt, and the gateway tried to list every way in which a push can fail. Sightings were loose, since they only spared an entry.

**Fix.** Only an exact sighting on the connection that took the items clears their receipt. The shard names the items by digests, so the gateway no longer guesses them from the reply, and an item that is returned
as an integer is awaited too. The matching by words is gone. All else is listed, and the label says what is known:

- `in-doubt` entries are never dropped. Every sign of a failure that listed an item before still puts it in doubt. New signs are a push that the gateway rejects, and a miss by a request whose items are nearly always sighted.
- `unseen` entries have no such sign. Consumers make them without end, so they share a fixed room, in which the largest group gives way. They count toward no limit and raise no alarm.
  There are at most 32,768, because a move hands them over in one step: with 250,000, that failed a write after 1.4 s.

We first meant to delete the signs too: resets, partings, known consumers and most of the bulletins. But then a job that was listed for good would become `unseen`, and a flood could push it out.
To put every item in doubt during any trouble would instead fill the shard with consumers' items at each restart. So the signs stay, and a wrong guess now costs a label and not an entry.

A gateway also remembers in how many keys a request's items were sighted, so that a copy on a log is not taken for the push. What stays open:

- The same bytes on the scheduler's own connection are taken for the push if they are an equal job, or a copy in calm, as long as the node has never sighted both a copy and its push. The nodes see just what they would see of a push.
  News of a failure at another node is not awaited for a single small job that was sighted: that would put hundreds of pushed jobs in doubt at each fault.
- A lost job with no sign of a failure is `unseen`, and gives way if its own group floods the room. It looks exactly like a consumed one.
- As before, a consumer raises the alarm while a node is away, unless its address only consumes, and only through one node. It looks like a scheduler whose pushes go to that node.
  Up to 256 of its batches are then kept, which can fill a small shard's ledger: one restart listed 166,000 items, and 178,000 before this fix.
- While a node is away, a connection's items are in doubt until there are 256 follow-ups and 4,096 items, and then `unseen`. Jobs that are changed before their push now count toward that, and did not before.

An independent check found two faults, and both are fixed. A scheduler that copied large jobs to a log and pushed them through another node lost 6 of 12 when that node died, though the older ledger listed them.
Sightings from an address on several nodes now prove less, and wait for news. And one extra copy of one job silenced a request's alarm for good, and put its pushed jobs in doubt at every restart.
It also saw that a move with a full room stalls both shards, by 0.4 s each on an overloaded machine. Pipelined replies then came late, and were put in doubt.

**Cost.** Each item that a script consumes makes an entry, and their room takes up to 64 MiB beside `max_memory`. An outcome carries 8 more bytes for each item. A tool that requeues a key's entries must read their labels.
A job that is changed before its push, or is stored in a hash or string, is in doubt while any node is away. A worker that forwards nearly all its jobs unchanged raises a false alarm for up to 4,096 that it drops.
An address on several nodes has all its jobs listed while a node is away: after twelve restarts, 639 of Sidekiq's 964 had run and were listed, where 24 were without that rule.

**Test.** In `crates/sim/tests/cluster/follow_ups.rs`, `silence_clears_no_receipt` and the tests after it, of which the two `known_bug_02_…` show what is open. Default seeds now draw pushes that reach no node or come late, and the judge
excuses no pause. Also `crates/machine/src/state/tests/listing.rs`, the last two tests of `crates/waybill/tests/follow_ups.rs`, and those of `sightings.rs` and `habits.rs`.
