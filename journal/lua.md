# Every replica runs the script, in stock Lua 5.1.5 that is guarded from outside

Partly replaced: Lua is now [patched](patching-lua.md), and the operator [stops one call](stopping-a-script.md) and not a span.

The rest stands. The log has the call and not its effects. Each call starts from a copy of one pristine interpreter, with the collector
off, and is charged to the request's meter. For the steps that the meter cannot price, the operator can stop a span of the order.

## The problem

Six of the eight job-queue libraries do their work in scripts. With no leader, no replica can run a script first and
send its effects: what it does depends on the writes before it, which are not known until it commits. So every replica runs it, and all must
get the same result and stop at the same step.

## The interpreter

These were measured in small prototypes, in single runs. Only the last was built into the server.

| | A call | Why not |
|---|---|---|
| Luau 0.747 | 21 µs in a kept state, 80 to 320 µs in a new one | The order of `pairs` over table keys follows addresses, and its bindings take no other allocator. Numbers print differently, and so do the errors that clients match |
| rilua 0.1.27, luna-core 2.16 | not timed | The first aborted on a huge `unpack`. The second seeds its hashes from the clock |
| **Lua 5.1.5, in an arena aligned to 4 GiB** | 66 µs for BullMQ's `moveToActive` with stubbed commands, building a new state each time. Redis takes 28 µs | |

The server copies an image of the state in place of building one. That was not timed against the prototype.

## A script whose steps are slow

A loop on `a < b` with strings of 4 MB took 6 s for 100,000 steps, and the budget allows nine million. Only a patch could charge for
that. These ways out were weighed, and only the last was built.

| | Why not |
|---|---|
| Each replica stops the script by its own clock | One may finish what another stops |
| The replicas vote to stop it | They would have to take part in the order while they are inside a script, and be able to undo one that has finished |
| `waybill recover` stops it on one disk, and the shard is founded anew | A hook for this was written. One disk may lack acknowledged writes, which is a high price for a bad script |
| A list of banned hashes | It would also change the replay of earlier, harmless calls, and an attacker has any number of hashes |
| **A span of order times in the cluster file** | It trusts the operator to have read the logs, as the guide says. Replicas that differ in it refuse each other |

## What went wrong

- **A script that came from a checkpoint stopped its node** at its first call. It was compiled only then, from inside the interpreter that
  compiling needs. The first test that restarted a replica and then called an old script found it.
- **`SCRIPT FLUSH` reached one shard** once databases were added, since the planner took it for a command with keys.
- **`^` called the C library's `pow`**, though `math.pow` did not. The program now defines that symbol itself.
- We took `EVAL_RO` to be outside the log, where a clock may stop it. With a new text it is logged, to spread the text.
