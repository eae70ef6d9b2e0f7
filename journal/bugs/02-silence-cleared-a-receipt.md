# 02. A scheduler's job was lost with no entry in the ledger

**Fixed in part.**

**How it showed.** A script removes a due job and returns it, and the client then pushes it. The job ended nowhere if the push went into a dead pooled connection, was rejected by the gateway,
met `max_clients`, waited behind a blocking pop, or went to a node that had been away for a minute or for 256 follow-ups. After restarts, 1,706 of 3,106 pushes into dead connections were lost so.
A write with no effect, another job with the same words, or another producer's equal job also counted as the push.

**Cause.** Silence cleared a receipt, and the gateway tried to list every way in which a push can fail. Sightings were loose, since they only spared an entry.

**Fix.** Only an exact sighting on the connection that took the items clears their receipt. The shard names the items by digests, so the gateway no longer guesses them from the reply, and an item that is returned
as an integer is awaited too. The matching by words is gone. All else is listed, and the label says what is known:

- `in-doubt` entries are never dropped. Every sign of a failure that listed an item before still puts it in doubt. New signs are a push that the gateway rejects, and a miss by a request whose items are nearly always sighted.
- `unseen` entries have no such sign. Consumers make them without end, so they share fixed rooms, in which the largest group gives way. One room is for calm, and one for entries that a fault was near. They count toward no limit and raise no alarm.
  A room holds at most 32,768, because a move hands them over in one step: with 250,000, that failed a write after 1.4 s.

We first meant to delete the signs too: resets, partings, known consumers and most of the bulletins. But then a job that was listed for good would become `unseen`, and a flood could push it out.
To put every item in doubt during any trouble would instead fill the shard with consumers' items at each restart. So the signs stay, and a wrong guess now costs a label and not an entry.

A gateway also remembers in how many keys a request's items were sighted, so that a copy on a log is not taken for the push.

Three gaps were closed later.

- **A copy of a small job cleared its receipt before news of a failed push could come.** Every follow-up of an address on several nodes now awaits the news. That would put hundreds of pushed jobs in doubt at each fault, so a sighted one
  is listed as `unseen`. The gateway tells the shard which those are, in case it dies itself.
- **A consumer that also wrote raised the alarm while a node was away.** A gateway now learns whether a request's client writes a value for each item in calm, or fewer. If it stays with one node and does as usual, its items are `unseen`.
  They have a group of their own in the room for faults. That replaced the list of known consumers and its counters of writes.
  A request for a key that is read only once goes by the others of its kind. Before that, a stall of 1.5 s at any node put 264 of a consumer's results in doubt, which a busy machine did now and then.
- **Jobs that were changed before their push used up the 4,096 that an outage puts in doubt.** Follow-ups that wrote a value for each item are now counted apart.

An independent check found two faults, and both are fixed. A scheduler that copied large jobs to a log and pushed them through another node lost 6 of 12 when that node died, though the older ledger listed them.
Sightings from an address on several nodes now prove less, and wait for news. And one extra copy of one job silenced a request's alarm for good, and put its pushed jobs in doubt at every restart.
It also saw that a move with a full room stalls both shards, by 0.4 s each on an overloaded machine. Pipelined replies then came late, and were put in doubt. That still happens on such a machine, and there are now two rooms to hand over.

**Cost.** Each item that a script consumes makes an entry, and their rooms take up to 128 MiB beside `max_memory`. An outcome carries 8 more bytes for each item. A tool that requeues a key's entries must read their labels.
A job that is changed before its push, or is stored in a hash or string, is in doubt while any node is away, if its address uses several nodes. A worker that forwards nearly all its jobs unchanged raises a false alarm for up to 4,096 that it drops.
An address on several nodes has all its jobs listed while a node is away: after twelve restarts, 639 of Sidekiq's 964 had run and were listed, where 24 were without that rule.

**Test.** In `crates/sim/tests/cluster/follow_ups.rs`, `silence_clears_no_receipt` and the tests after it, and `known_bug_02_…` for what is open. Default seeds now draw pushes that reach no node or come late, and the judge
excuses no pause. Also `crates/machine/src/state/tests/listing.rs`, the last two tests of `crates/waybill/tests/follow_ups.rs`, and those of `sightings.rs` and `habits.rs`.

Each rule of the fix was taken out in turn. No test noticed twelve of them, and ten of those have one now. The other two only shorten a wait and choose an entry's group.
The older signs of a failure all stay, since each keeps some job for good that would otherwise give way.

## What is open

In each case the nodes get the same bytes at the same times from a client that has lost a job and from one that has not.

- **A copy or an equal job on the scheduler's own connection is taken for the push**, if the push then fails with no sign, and the node has never sighted both a copy and its push. A scheduler that pushes on `queue` and one that
  copies to `log` differ only in the key's name. To list the second, the ledger would have to list every job that is pushed, and the lost one would give way among them. The job's bytes are still in the key that has the copy.
  The test is `known_bug_02_a_first_job_that_is_copied_and_then_lost_with_no_sign_is_listed`.
- **A lost job with no sign gives way to a flood of its own group**, or of so many small groups that its own is the largest. It looks like the first item of a consumer, and a bounded ledger that never refuses a consumer must drop one of those.
  The test is `known_bug_02_a_lost_job_outlasts_a_flood_of_its_own_sort`.
- **A consumer raises the alarm while a node is away, if its address uses several nodes or its node has not seen it in calm.** It looks like a scheduler whose pushes go to that node. Up to 256 of its batches are then kept,
  which can fill a small shard's ledger: one restart listed 166,000 items. We keep those, since the other choice loses jobs. The test is `known_bug_02_a_consumer_whose_address_uses_several_nodes_raises_no_alarm_while_one_is_away`.

So no ledger can both keep all that the one of `3a93944a` kept and let every consumer run for ever. Two jobs that it kept are now `unseen`, in the room for faults, where only a flood during faults can push them out.
Both are changed before their push. One is lost while its address, on a single node, writes as much as it does in calm. The other is lost after 4,096 such jobs in one outage, and another write stands in for its push.
