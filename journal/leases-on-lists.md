# Leases on lists

## The problem

When a worker died, its job waited for a person: in the worker's own list after `BLMOVE`, or nowhere after a plain pop. Consumer groups bring a job back, but producers must
give up lists, and any consumer can acknowledge an entry that another has claimed. So nothing let a load be booked exactly once.

## Options

| Option | Verdict |
|---|---|
| `LPOP … LEASE` | Two pops could return one item, which breaks the main promise |
| Leases inside the list's value | A list is deleted when it empties, which is when most of its jobs are leased |
| A table in the shard, like the ledger | Moves, backups, restores and rollbacks would each need code for it |
| A new type | The same with less code, but Redis could not load an export, and it needs its own commands to look at it |
| **A stream with one reserved group** | Chosen. It took no change to any format |

A job's entry id is its token, its date of delivery is when it is due, and its count of deliveries is its tries.

- **A lease that ends changes nothing.** Only a take does, and that names its keys. So safety rests on no clock, and a slow worker may still finish if nobody has come for its job.
- **Each take makes a new entry.** Keeping the id and using the count of tries as the token would save a copy, but a token would need two numbers.
- **A token is the order time in microseconds**, or the last plus one. A counter would begin again if the stream were deleted or restored. It stays below 2^53, so JavaScript and Lua hold it.
- **Due times are dates**, as those of groups are. Ages would be immune to a step of the calendar, but a move or a restore would have to shift every pending entry.
- **Every failure of `WB.DONE` undoes its transaction**, not only `STALE`. With Redis's rule for errors, a token of `undefined` would have booked the load and left the job to run again.

## How it is checked

The simulator's judge of leases goes only by what clients saw, and shares nothing with the model of the other commands. That model follows the replicas' trail, in which a worker
that is woken only to bury a job leaves no step. The price is that a take whose answer was lost excuses a gap in a job's tries. It excuses no second booking and no loss.

Of 150 seeds with only this feature, 139 took some job again, 3,835 times in all, and none broke a promise of leases. Two broke the judge of expiry, and one of those does so without leases too.

## What it costs

Instructions inside `State::apply` for each job that wakes one of 5,000 parked workers, by `examples/hot_path.rs` under callgrind. They leave out the command that finishes the job.

| `BLPOP` | `WB.TAKE … BLOCK` | `XREADGROUP … BLOCK … CLAIM` |
|---|---|---|
| 29,156 | 58,348 | 86,450 |

The largest part of the difference is `Waiters::first_from`, at 9,800 and 18,500 instructions. Each look at a line searches one map of all waiters, and compares keys as it goes.
A small map of lines, each with its own waiters, would spare most of that. It has not been tried.

`waybill measure local closed --bench '--duration 5 --take …'` has 5,000 workers that do not block. These are single runs on a machine that other work had filled, so only the CPU is a fair comparison.

| `--take` | Jobs a second | p99 in the worst region, ms | Cores, all nodes |
|---|---|---|---|
| `pop` | 21,550 and 23,193 | 361 and 343 | 1.68 and 1.39 |
| `lease` | 23,436 | 321 | 1.88 |
| `booking` | 11,876 | 1,286 | not noted |

`booking` then ran a script for each job, which filled the replica's thread. It is now a transaction across slots. These are medians of three later runs of
`waybill measure local closed --bench '--duration 6 --take KIND'`, on 32 quiet cores:

| Kind | Jobs a second | p99, ms | The replica's thread is busy |
|---|---|---|---|
| `pop` | 36,812 | 127/128/153/162 | 34% |
| `lease` | 36,054 | 131/130/163/171 | 56% |
| `group` | 35,186 | 140/141/174/175 | 60% |
| `booking` in a script | 28,422 | 241/194/249/227 | 90% |
| `booking` in a transaction | 31,664 | 167/166/198/204 | 77% |

A quarter of the last figure is for copying the parts of `taken` that a transaction changes, so that it can be undone. A group's profile is flat.
