# A hand-out follows its saves

**Decision.** A command that hands a job out waits for the outcomes of its connection's earlier saves to other shards, and is refused if a save has failed.
Four or more jobs go as a convoy: each queue's shard decides its jobs' saves, so one log orders each job. The gateway does all of it, so it needs no new level.
The code is `hand_outs.rs`, `convoy.rs`, `costs.rs`, `ids.rs` and `fences.rs` in `gateway/src/pipeline`. [The bug](bugs/push-outlived-its-hash.md) says how it showed.

## The problem

Three things are wanted of `HSET 1, RPUSH 1, HSET 2, RPUSH 2, …`: no push without its hash, the order sent, and a few commits in all.
A push can learn its hash's fate only after a commit, unless one log decides both. The order keeps the next hash from going ahead meanwhile.

| Option | Whole jobs | Order | Commits for n jobs | |
|---|---|---|---|---|
| Each hand-out waits | yes | yes | n + 1 | Built. It is the base rule. |
| Saves pass the hand-outs that wait | yes | **no** | 2 | Not built. `RPUSH results` and `SET done` could swap with no fault. |
| A push and its saves become one transaction | yes | yes | 2 for each change of queue | Not built. A script or a `WB.ONCE` could not be the push, and replies would need taking apart. |
| One shard decides all the saves | yes | yes | 2 for each change of shard | Built first. Twenty jobs for two queues took 2.4 s. |
| Each queue's shard decides its own jobs' saves | yes | yes | 2 to 4 | Built. The decisions then leave as a plain pipeline's writes do. |
| A save is logged first, and stays hidden until its place in the order | yes | yes | 2 to 4 | Not built. It needs a new kind of lock in the log, which readers would wait for. |

## Figures

Three shards in four regions, as processes on one very busy machine, with the client in eu. Each figure is the range of three pipelines, in ms.

| One pipeline | 0.2.1 | Now |
|---|---|---|
| 1 job | 157-165 | 144-298 |
| 10 jobs | 179-195 | 300-523 |
| 200 jobs | 173-199 | 306-312 |
| 5,000 jobs | 273-1,082 | 1,569-1,820 |
| 1,000 of `HSET`, `EXPIRE`, `XADD` | 187-208 | 810-821 |
| 1,000 of `HSET`, `WB.ONCE ZADD` | 218-258 | 645-666 |
| 1,000 of `HSET`, `INCR` of one counter, `RPUSH` | | 1,887-2,867 |
| 1,000 of unrelated `HSET`, `GET`, `SADD` | 246-297 | 190-338 |
| 200 jobs for queues in three shards | | 524-527 |
| 1,000 such jobs with a `GET` in each | | 1,083-1,124 |
| 5,000 such jobs | | 3,350-3,831 |

A hundred producers that each awaited pipelines of ten jobs for one queue made 1,875 jobs a second, where they had made 4,878, since a pipeline took 590 ms in place of 213.
Pops of that queue took a median of 183 ms, and 186 before.

## Trials without names

A mixed pipeline goes by names, so `HSET`, `GET`, `RPUSH` with an encoded item had no protection. [A later attempt](every-save.md) has narrowed that. With three pauses of the producers' nearest replica, 31 of 4,487 such jobs had no hash on real processes.
But an encoded item and its hash look just like two unrelated commands, so whatever protects the one slows the other. Four other rules were built, and **none is in the product**.

These are the simulator's figures for three shards and a commit of 120 ms. A bulk pipeline has 600 commands, and the shared connection has 200 under way. Rates are commands a second, and no item of a bulk pipeline shows an id.

| A hand-out depends on | What it names | A: also the data since the last hand-out | B: as A, and all data if in doubt at a queue | C: also the last run of data | D: every save |
|---|---|---|---|---|---|
| `HSET`, `RPUSH`, one queue | 452 ms | 452 ms | 452 ms | 452 ms | 452 ms |
| The same with a `GET` | 120 ms, unsafe | 452 ms | 452 ms | 452 ms | 452 ms |
| Queues in three shards | 452 ms | 452 ms | 452 ms | 452 ms | 22 |
| The same with a `GET` and a counter | 120 ms, unsafe | 452 ms | 452 ms | 452 ms | 38 |
| `HSET`, `SADD` to an index, `RPUSH` | 691 ms, unsafe | 691 ms, unsafe | 24 | 24 | 24 |
| Unrelated `HSET`, `GET`, `SADD` | 120 ms | 452 ms | 452 ms | 452 ms | 29 |
| A load of five types in random order | 1,855 ms | 1,855 ms | 1,855 ms | 41 | 41 |
| `ZADD` and `EXPIRE` of key after key | 120 ms | 120 ms | 120 ms | 120 ms | 22 |
| Shared: a cache and 10% jobs; with hot keys | 310; 310 | 285; 171 | 285; 171 | 285; 171 | 285; 171 |
| Shared: a cache and 30% scripts; with hot keys | 1,619; 645 | 261; 147 | 261; 156 | 79; 79 | 33; 31 |

On real processes, 0.2.1 takes under 200 ms for each such bulk pipeline, and makes about 1,150 a second on the shared connection. It protects none of them.
So the present rule already slows a shared connection that has jobs. That has not been traced.

- **Only [D](trials/every-save.patch) holds by construction**, and it is 280 lines shorter. But a plain load of jobs for several queues takes 60 times as long.
- **[B](trials/data-before-a-hand-out.patch) left none of 1,251 jobs without a hash** in the run above. It still guesses: in `HSET a`, `RPUSH log`, `HSET b`, `RPUSH queue`, the second item may stand for `a`.
- **B breaks *service after a heal*.** The simulator's shared connections append to a few keys and push to queues in all shards, so no one log can decide a key. They fell seconds behind in four sweeps.
  Those passed once a key that several jobs save was spared. Then seed 11 of `--only --log-only` was answered after 2.6 s, and it passes without B. So B was left out.

A cure that keeps the pace needs [a new rule of commit](bundles.md#wrong-guesses), and even that would not cover a save by a script.

## What is left

- **A job that is handed out in two shards takes a commit.** Its save has one decider, so the other shard's hand-out needs that commit, and the next save may not pass it.
  The same goes for a save by a script or under `WB.ONCE`, which cannot travel. Only the last option above would cure these.
- **A mixed pipeline goes by names.** By the base rule alone, a shared connection with unrelated `SET`s and `PUBLISH`es would get through one pair in each commit, which is about eight a second.
  Every hand-out would depend on all earlier saves, in all shards, and no one log can decide those. So beyond three such pairs, a hand-out waits only for the saves that it names.
  Whoever gets a key's name thus always sees the key. An id that is encoded or compressed is not seen. Its job is still whole in a convoy of nothing but jobs, and otherwise only against failures that are already known.
- **On a shared connection a push can fail for another caller's save**, also for as long as that caller keeps writing to a shard that is down.

## Wrong guesses

- A refused hand-out was at first to raise a fence of its own, like any failed write. On paper, two scripts or two tagged queues on one busy connection then refuse each other for ever.
  So all these refusals end as the first error leaves.
- Any id of a key was taken to name it. But `job:3:17` and `job:3:18` share the 3, so each such job would have waited for the one before it.
- Guests of one slot were sent to different deciders together, and the simulator's judge found a hole in that slot. Such a guest now waits, and a convoy allows for two waits.
- A convoy across shards was left to meet the notice that its own holds had given of `job:*`. It waited there until its later holds had lapsed, and 200 jobs took ten commits. It now has that notice ended at once.
- A script on a full shard was taken only to drain it, and passed an `HSET` that had got `OOM`. But it may publish, or push once it has popped. An independent test found that, a push behind a lost `WATCH`, and ids in fields other than the first.
- A convoy took at most 32 saves of one key, since its value travels with each. A thousand jobs with a counter then took 16 s. The limit is now in bytes, and the first convoy learns the value's size.
- A convoy went on to another shard behind any guest whose hold was under 525 ms old by the gateway's clock. Under load that is no proof, and a pipeline of 5,000 jobs got `TRYAGAIN`. It now compares the decision's time bound with the hold's own time.
