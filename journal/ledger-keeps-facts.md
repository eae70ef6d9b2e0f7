# The ledger keeps only what a node knows

**Decision.** A script's or transaction's items are in doubt if their reply may be lost, or if their own node fails a write from that address, dies or runs out of grace during the
[follow-up](follow-ups.md). Whatever else becomes of them is found in the history. A full ledger stops only the keys that have filled it.

## The problem

A scheduler that loses a job sends the same bytes as a consumer that has finished one. [Bug 2](bugs/02-silence-cleared-a-receipt.md) tried to tell them apart with sightings, habits, matching by words and
[news from other nodes](pools-across-nodes.md). A lost job could still be on no record, and the false alarms did harm.

| | `da9cfe78` | Now |
|---|---|---|
| Finished jobs in doubt after four polite restarts in other regions | about 7,000 | 0 of 8,119 |
| Items of a healthy batch consumer in doubt while one node is away | 156,000, which filled a shard of 32 MiB | 0 of 516,000 |

These are single runs, and the older figures are from the check that found the bugs. The deletions alone gave both gains, and took 1,315 lines from the gateway.

## What stays

- A push that the gateway rejects on the connection that took the job, as with `CROSSSLOT`, still raises doubt. A first trial dropped that. It is a local fact, and such a scheduler loses every job.
- That trial also let any error on any connection of the address raise doubt. A `WRONGTYPE` elsewhere says nothing of this job, so only the cluster's own refusals count across connections.
- A failed repeat of the removal is no push. Nor is a request that a full ledger refuses, or the ledger would stay full. Our first version took every transaction that the gateway refused with `OOM` for one of those, and so missed a push like Sidekiq's on a full shard.
- A follow-up outlasts a write that came in its last beat. The wait for other nodes' news had hidden that it did not, and errors that leave 250 ms later showed it.

## What could go afterwards

- A receipt used to wait for both its delivery and its follow-up, so that a sighting could soften its label. Now its first doubt closes it. With one list of leaps for all clocks, that took 158 lines.
- The age of a `WB.ONCE` was the monotonic time, plus standstills, minus jumps. One list of readings of order time gives it directly, in about 100 lines fewer. A first version did not go back to the last time that a replica had told
  at a skip, and so let a write leave that was 305 s old. A test of holds showed that.
- We did not merge that list with the leaps by which replies are judged. Those leave a pause out for earlier requests, which could make a parked pop seem too young.

## A full ledger

The trial refused pops only on keys with an even share of the *entries*. That was not enough, for two reasons. The ledger counted towards `max_memory`, so pushes to every key failed long before any pop did.
And two huge items can fill it while another key has more entries.

So the ledger has a bound of its own, and shares are counted in bytes. Above half the hard limit, keys with at least an even share hand out nothing. All keys stop only at the hard limit plus the slack for open receipts,
which is the most that the ledger could reach before, or while open receipts alone fill it. Those are not counted by key, since that would cost every pop.

## Old entries

`unseen` entries of level 1 keep their label, raise no alarm, and are no longer dropped. To call them `in-doubt` would raise up to 65,536 false alarms in each shard at the upgrade.
