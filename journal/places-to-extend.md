# Three places to extend the state machine

## The problem

`Effects` had 16 public fields for inputs, outputs and modes. Commands filled `ready`, `blocked_on` and `grown_streams` by hand, in ten places.
`next_chore` and `do_chores` were two lists that had to match. A waiter could only wait for a key to become a list or a sorted set.
About fifteen places tested a command's name, and a type was matched on in nine files. Consumer groups and leases would have added to each.

## What was chosen

**Changed keys.** `Writer` and the sweep list them. Listing every change would copy a key for each push and pop that nobody follows, so the list
keeps only what can wake a waiter, unless it is made by `Changes::of_every_key`. A property test uses that to show that no random command changes a key unlisted.
One command does not fit the rule that storing a list or sorted set may wake a pop: `ZREMRANGE…` rebuilds a set when it removes most of it.
A wake-up there would regroup outcomes in logs of level 1, so it has `put_remainder`.

**Parking.** Three designs were weighed.

| Design | Why not, or why |
|---|---|
| The handler calls `db.wait_for(…)` | Scripts, transactions and rollbacks must each clear that again, and checkpoints must store a group's name for each key |
| Run each waiter again when its key changes | An `XADD` costs as much as there are consumers |
| **The row gives the needs as a function of the arguments, and a nil reply parks** | Chosen. Handlers know nothing of waiting, and a checkpoint stores only the op |

Waiters stand in one ordered map, by key, need and arrival. A line for each idle time would have given 5,000 lines to 5,000 consumers with jitter.
So a consumer that claims stands in two lines, and the second is ordered by idle time. If its first is not ready, none is. An `XADD` is charged the same
with 5,000 consumers as with two.

**Alarms** were first ages, like expiries. Pending entries have dates, so a step of the calendar would have left a consumer asleep beside an entry that it could claim.
They are dates now. A read of a key with an alarm holds only up to that alarm. Treating the key as a destination would have been simpler, but every `XLEN` would then wait
for a commit whenever any consumer claims.

**Chores** are one table, and not one queue by time. Level 1 fixes their order within an envelope, and most keep their own index already. Only alarms use the queue, `Deadlines`.

## What it costs

Instructions inside `State::apply` for each job, by `examples/hot_path.rs` under callgrind. A job is two ops.

| | Before | First version | With the two savings |
|---|---|---|---|
| `RPUSH`, `LPOP` | 6,238 | 6,297 | 6,210 |
| `RPUSH` to 5,000 parked `BLPOP`s | 27,452 | 29,085 | 27,465 |
| `SET`, `GET` | 5,368 | 5,420 | 5,383 |

One saving is that a look at a key's lines ends when the key runs out of items, which spares a search. The other is that finding a command lowers the case of
one name and not two. They were measured together. Only the second touches the first and last rows, where it gives 87 and 37.

## What is left

The stream commands are compared with Redis 8.8 in `groups.rs`, and now the others are too. Apart from wording, it differs from 7.0 in these ways that random commands find:
`LSET` cuts its index to 32 bits, `LREM` refuses the lowest integer, and `BITCOUNT` and `BITPOS` check their range before the key.

The names of the scripting commands are still tested in `wire/src/scripts.rs`, which cannot see the table. `moves` and `scripts` still add methods to `State`.
