# A hand-out awaits every save, where that takes a few commits

**Decision.** A pipeline that is sent in one go follows the complete rule if convoys can carry it: no hand-out outlives any failed save ahead of it, whatever its item looks like.
Hand-outs go by [names](whole-jobs.md#trials-without-names) only where the complete rule would take a commit for job after job, and on a connection that sends on while it is being answered. **That remains an open bug.**
The code is `hand_outs.rs` and `costs.rs` in `gateway/src/pipeline`.

## The problem

Any pipeline with over three jobs and other commands between them went by names. Twenty producers sent `HSET`, `GET` and `RPUSH` of an encoded item, twelve jobs at a time, while their nearest replica of one shard was paused three times.
Of 8,952 queued jobs, 24 had no hash. The aim was to delete the guess.

## Figures

These are development builds on real processes, with three shards in four regions, on four cores of a very busy machine. The client is in eu. A bulk pipeline has 100 jobs, and no item shows an id.
A shared connection has 200 commands under way, which are 70% `GET` and 30% `SET` but for those named. Each rate is one run of 5 s.

| | Release 0.2.1 | By names | [The complete rule](trials/every-save.patch) | Now |
|---|---|---|---|---|
| `HSET`, `GET`, `RPUSH` to one queue, in s | 0.25 to 0.27 | 0.27 to 0.30 | 0.86 to 1.11 | **0.81 to 1.17, and safe** |
| The same for queues in three shards | 0.23 to 0.26 | 0.27 to 0.35 | 17.2 | 0.26 to 0.27 |
| `ZADD` and `EXPIRE` of key after key | 0.26 to 0.27 | 0.27 to 0.29 | 16.7 | 0.27 to 0.29 |
| Shared, with 10% pushes to one queue, in commands a second | 676 | 676 | 164 | 582 |
| The same for queues in three shards | 664 | 646 | 63 | 672 |
| Shared, with 30% scripts that raise a counter | 643 | 620 | 17 | 645 |

The twenty producers now left none of 2,892 jobs without a hash. They made a third as many, since each pipeline is a convoy.

The complete rule was not taken, because a rate limiter on one shared connection would get a few calls a second, where it works on release 0.2.1.
It passed 40 seeds without features, but only with a judge of service after a heal that excuses the waits. The patch has that change too, and dates from before `costs.rs`.

## Why no gateway can do better

Take `S1, H1, S2, H2, …`, where each save is followed by a hand-out, and neighbouring hand-outs are in different shards.

1. A shard's state follows from its own log. So `H2` can be logged only once `S1` is known to succeed, unless the log of `H2` decides `S1`.
2. `S1` has one deciding log. If that is not the log of `H1`, then `H1` waits for a commit. If it is, `H2` does.
3. The order sent keeps all that follows behind the one that waits.

So every job or two takes a commit. To get round that, a shard must learn something new:

| Protocol | How | Why it was not built |
|---|---|---|
| **Scheduled saves** | A save is logged with a later time at which it will run, and nothing may then refuse it. Once all saves have committed, the hand-outs are logged for that same time. It takes three commits in all, and locks nothing. | It is the most promising. But reads, holds, moves, limits on work and backups must all know of a write that is certain and has not run. A script cannot be certain, so chains of scripts would stay slow. |
| Hidden saves | The saves run first, and their keys stay locked until the hand-outs have run. | Other writers must wait too, or two connections' orders form a cycle. A busy key would take two commits for each pipeline. |
| Saves that commit with any hand-out | Intents for all saves, which count if any queue's shard has logged its share. | Intents are never shared, so a busy key fails likewise. A read must ask every such shard. |
| Hand-outs in doubt | A push is logged at once, and its list waits for the verdict. | Every pop of a busy queue would take two commits. |

### A second look

We looked again for a rule that is complete and keeps the pace, and built none. To take fewer commits than jobs, `S2` must be logged while `H1` is still undecided.
Until `H1` has run, nobody may see `S2` and miss `H1`. So either readers wait at the key of `S2`, or they wait at the key of `H1`, or `S2` has a later time. Those are the rows above. These are their cheapest forms in the present code:

| Form | Why not |
|---|---|
| All of a window's saves go as [parts](parallel-commit.md), one to a shard, and each is settled at its place in the order | It would make a bulk load of new keys whole in two commits, for any queues. But a key that exists needs notice before it is held, as in a convoy, which made 139 commands a second. No script can be a part |
| A lane stamps the saves a commit further ahead, and the hand-outs get that same time once the saves are on disk | A lane's times only rise, so every other write of that region would wait as long. A save that is on disk can still be turned away, by a held key, a move or a full shard |
| The worker's gateway drops a job whose save has failed, as it does for a promised push | It covers pops and takes. `LMOVE`, scripts, `LRANGE` and streams would still show the job |
| A script counts as a hand-out only if its text names one, and its shard enforces that | It would spare the complete rule a limiter that uses `INCR`. One that uses `ZADD`, and BullMQ with several queues, would still take a commit for each change of shard |
| A push awaits every save if it names none, and workers use its list | It spares loads and limiters, and is still a guess. Most such items are whole jobs with no save, so a connection that also fills a cache would get about eight pushes a second |

So the least costly complete rule is still the one in the table of figures. It would turn a loss that needs a fault, a mixed connection and a hidden id into a stall that needs none of them:
[a load of five types](whole-jobs.md#trials-without-names) made 41 commands a second. We judge that to be the worse bug.

## Wrong guesses

- A connection whose hand-outs are all for one shard was thought to be cheap in any case. But a shared one then goes from convoy to convoy, each of which holds all its cache keys. It made 139 commands a second, so a `GET` took 1.4 s.
  Hence the test of whether a client sends on. A bulk load that is still arriving after its first commit counts so too.

## Tests

`whole_jobs::no_push_to_queues_of_one_shard_outlives_a_save_that_it_does_not_name` is in the simulator, and `a_hand_out_of_a_long_pipeline_awaits_every_save_if_that_takes_few_commits` in the gateway. Beside each is a `known_bug_` test for what is left.
