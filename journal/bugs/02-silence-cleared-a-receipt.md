# 02. A scheduler's job was lost with no entry in the ledger

**Fixed.** Every removed item is in the history, and [the ledger keeps only local facts](../ledger-keeps-facts.md). That replaces the first fix, which this page records.

**How it showed.** A script removes a due job and returns it, and the client then pushes it. The job ended nowhere if the push went into a dead pooled connection, was rejected by the gateway,
met `max_clients`, waited behind a blocking pop, or went to a node that had been away for a minute or for 256 follow-ups. After restarts, 1,706 of 3,106 pushes into dead connections were lost so.
A write with no effect, another job with the same words, or another producer's equal job also counted as the push.

**Cause.** Silence cleared a receipt, and the gateway tried to list every way in which a push can fail. Sightings were loose, since they only spared an entry.

**Fix.** Only an exact sighting on the connection that took the items clears their receipt. The shard names the items by digests, so the gateway no longer guesses them from the reply, and an item that is returned
as an integer is awaited too. A match by words clears nothing any more. All else is listed, and the label says what is known:

- `in-doubt` entries are never dropped. Every sign of a failure that listed an item before still puts it in doubt. New signs are a push that the gateway rejects, and a miss by a request whose items are nearly always sighted.
- `unseen` entries have no such sign. Consumers make them without end, so they share fixed rooms, in which the largest group gives way. One room is for calm, and one for entries that a fault was near. They count toward no limit and raise no alarm.
  A room holds at most 32,768, because a move hands them over in one step: with 250,000, that failed a write after 1.4 s.

We first meant to delete the signs too: resets, partings, known consumers and most of the bulletins. But then a job that was listed for good would become `unseen`, and a flood could push it out.
To put every item in doubt during any trouble would instead fill the shard with consumers' items at each restart. So the signs stay, and a wrong guess now costs a label and not an entry.

A gateway also remembers in how many keys a request's items were sighted, so that a copy on a log is not taken for the push.

Three gaps were closed later.

- **A copy of a small job cleared its receipt before news of a failed push could come.** Every follow-up of an address on several nodes now awaits the news. That would put hundreds of pushed jobs in doubt at each fault, so a sighted one
  is listed as `unseen`. The gateway tells the shard which those are, in case it dies itself.
- **That job was `unseen` even if its push had been refused**, so a flood could push it out. A write of its address that fails at any node, or is slow at another, now puts it in doubt. A node that is merely away still does not.
  A consumer's items are never sighted, so nothing changes for them. A scheduler on several nodes has the jobs of its last 2 s or so in doubt at such a write, though it has pushed them.
  The test is `a_small_job_that_was_copied_is_in_doubt_if_its_push_is_refused`. An independent check ran `scripts/queues restarts` twice with Sidekiq and Huey, and found nothing in doubt after the clean restarts.
- **Jobs that were changed before their push used up the 4,096 that an outage puts in doubt.** Follow-ups that wrote a value for each item are now counted apart.

An independent check found two faults, and both are fixed. A scheduler that copied large jobs to a log and pushed them through another node lost 6 of 12 when that node died, though the older ledger listed them.
Sightings from an address on several nodes now prove less, and wait for news. And one extra copy of one job silenced a request's alarm for good, and put its pushed jobs in doubt at every restart.
It also saw that a move with a full room stalls both shards, by 0.4 s each on an overloaded machine. Pipelined replies then came late, and were put in doubt.
Each shard now handles only the smaller of the entries that move and those that stay. With both rooms full, that took the step from 250 ms to 8 ms at the taker, and from 210 ms to 30 ms at the giver. The stall remains if both are many.

A second independent check compared each rule with the ledger of `3a93944a`, and found three jobs that it kept for good and the new one did not. All are in doubt again.

- **A job that was encoded anew and lost, while its address wrote as much as in calm,** was `unseen`. A rule had learnt each request's usual writes, to spare a consumer that also writes the alarm. The two send the same bytes,
  so that rule is deleted, and only a connection whose address has been seen to write nothing else is spared.
- **A job that was lost after 4,096 changed ones in one outage, while another write stood in for its push,** was `unseen`. The older ledger had matched the changed ones by their words, and so had not counted them.
- **A job of over 16 KiB that was copied to a log and then lost at a node that had just died** was `unseen`, or in no entry at all. The older ledger never recognised such a job, and so never took its copy for the push.

For the last two, the matching by words is back (`likeness.rs`), but it can only keep an entry: a follow-up that it does not match is spared by no sighting, and is counted apart from those that it does.
That costs the gateway the time to hash the words, and brings back the older ledger's false alarms for large jobs and for long batches that are pushed with one command.
The tests are `a_lost_job_is_in_doubt_though_its_scheduler_writes_as_much_as_in_calm` and the two after it.

**Cost.** Each item that a script consumes makes an entry, and their rooms take up to 128 MiB beside `max_memory`. An outcome carries 8 more bytes for each item. A tool that requeues a key's entries must read their labels.
A job that is changed before its push, or is stored in a hash or string, is in doubt while any node is away. A worker that forwards nearly all its jobs unchanged raises a false alarm for up to 4,096 that it drops.
An address on several nodes has all its jobs listed while a node is away: after twelve restarts, 639 of Sidekiq's 964 had run and were listed, where 24 were without that rule.

**Test.** In `crates/sim/tests/cluster/follow_ups.rs`, `silence_clears_no_receipt` and the tests after it, and `known_bug_02_…` for what is open. Default seeds now draw pushes that reach no node or come late, and the judge
excuses no pause. Also `crates/machine/src/state/tests/listing.rs`, the last two tests of `crates/waybill/tests/follow_ups.rs`, and those of `sightings.rs` and `habits.rs`.

Each rule of the fix was taken out in turn. No test noticed twelve of them, and ten of those have one now. The other two only shorten a wait and choose an entry's group.
The older signs of a failure all stay, since each keeps some job for good that would otherwise give way.

## What the first fix left open

The history now has the jobs of the first two cases, and the third raises no alarm. The tests that are named here have given way to `a_job_that_is_dropped_where_its_node_cannot_see_it_raises_no_alarm`,
or pass and have lost their prefix.

In each case the nodes get the same bytes at the same times from a client that has lost a job and from one that has not.

- **A copy or an equal job on the scheduler's own connection is taken for the push**, if the push then fails with no sign, and the node has never sighted both a copy and its push. A scheduler that pushes on `queue` and one that
  copies to `log` differ only in the key's name. To list the second, the ledger would have to list every job that is pushed, and the lost one would give way among them. The job's bytes are still in the key that has the copy.
  The test is `known_bug_02_a_first_job_that_is_copied_and_then_lost_with_no_sign_is_listed`.
- **A lost job with no sign gives way to a flood of its own group**, or of so many small groups that its own is the largest. It looks like the first item of a consumer, and a bounded ledger that never refuses a consumer must drop one of those.
  The test is `known_bug_02_a_lost_job_outlasts_a_flood_of_its_own_sort`.
- **A consumer raises the alarm while a node is away, if its address also writes or uses several nodes, or if its node has not seen it in calm.** It looks like a scheduler whose pushes go to that node. At least 256 of its batches are then kept,
  which can fill a small shard's ledger: one restart listed 166,000 items. A node that stalls for a second counts as away, so a busy machine can do this too. The ledger of `3a93944a` did the same.
  A bounded ledger cannot keep the scheduler's jobs for good and also let that consumer run through any number of outages. We keep the jobs, and the alarm is what tells an operator to make room.
  The tests are `known_bug_02_a_consumer_that_also_writes_raises_no_alarm_while_another_node_is_away` and the one after it.
