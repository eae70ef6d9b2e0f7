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
