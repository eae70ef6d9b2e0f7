# What a log means is pinned, and changes only with a level

All that is replicated is in four crates: `machine`, `keyspace`, `script` and `level`. Each price, limit and lifetime is looked up in `level`,
by the level in force at that place in the log. A checked-in log, checkpoint and backup fail a test if a build gives them another meaning.

## The problem

The log holds commands and not results. A review changed the price of a Lua step from 5 to 6, which is ordinary tuning. A script that had looped
9,000,000 times and then popped a job now ran out of work when the log was replayed, and the job was popped again. With the ledger's tag in a
checkpoint renumbered as well, all 86 tests of `replica` and `script` still passed. [A level](upgrades.md) guarded only the names of commands.

Nor could a reader see the line. `replica` held both the replicated state and what is local, and the state's budget took its arithmetic from the
intake, which is not replicated.

## The numbers

| Option | Verdict |
|---|---|
| Leave the constants where they are, and only pin them | A test would forbid a change, and offer no way to make one. |
| A struct of numbers for each level, passed by reference | Not built. Every price would become a load once there were two levels. |
| The level in a thread-local | Not built. It needs the fewest edits, but a path that forgot to set it would make replicas differ in silence. |
| One method for each number, on a copy of the level | Chosen. It is a constant while all levels agree, and one comparison for a number that differs. |

The level travels in the `Meter`, which every command has already. Lua's C code gets each price as a macro, which `build.rs` makes a plain number
unless the levels differ.

Three groups cannot differ by level so simply, and are constants in `level::fixed`. The sizes that count toward memory are kept as running sums. The
limits of the formats are checked before a level is known. The compiler's limits must let a replica compile again, under a later level, what its
peers compiled before. Small factors within one command, such as twice a key's length, stay in that command. They are pinned like its reply, and it
can ask for the level.

## The frozen files

A lone replica's order writes the log, and the node's own code writes the checkpoint and the backup's pieces, so the order's records and the
store's frames are pinned too. Requests at the limits have many megabytes, but the log compresses to 160 kB.

- From level 2 on, each family of commands and each scene has a log of its own, which starts from an empty shard. In one log any two changes
  conflicted, and one scene's leftovers shifted the numbers of all later ones. The separate files take 424 kB on disk, where level 1's take 250.
- Commands are drawn from the syntax in their rows, so a new row is frozen with no more work. The test of coverage asks the decoders which tags
  they know, so it has no list that could fall behind.
- For a limit on work or memory, the recorder searches for the exact size at which a request is refused, and logs both sides. The review's script
  passes with 9,596,021 steps and fails with one more.
- `replies.txt` has each envelope's metered work. The work that an envelope is charged would not do, since about 1,500 of each op's is free.
- The first version drew the writes and compared only their replies and the state's size. That would miss a write that stored another value of the
  same length, so every key is now read back after each batch.

These changes were planted, one at a time:

| Change | Of the four tests, these fail |
|---|---|
| A Lua step costs 6 | log, checkpoint |
| The ledger's tag in a checkpoint is 60 | log, checkpoint, backup |
| A watched key costs 3 for each byte, not 2 | log, checkpoint |
| The census has the tag 8 | log, checkpoint, coverage |
| `DECR` subtracts 2 | log, checkpoint |
| The table has one more command | coverage |

## One way to switch a rule off

There were four: a `Rules` value in the gateway, its copy in the replica, a field of the order's configuration, and thread-locals in the clock. Nothing
kept the gateway's out of a release build. One generic `Rules` value would have had to be passed to every type of the clock. The thread-local needs no
field or argument anywhere, and a simulated cluster runs on one thread, so the crate `switch` keeps that. Here a forgotten switch is harmless: the test
that needs it fails.

## What is not pinned

- The header of a backup's files, which `node` writes around the pieces.
- The log stands on only one side of a few limits: the life of a silent session, the longest drain of a move, the span of a stop of scripts, a
  session's share of the outboxes, the interpreter's memory, and the compiler's limits. The values of the first four are in `replies.txt`, so a
  change to them still fails. A change to the last two may not.
- The guard is a test. A build that changes a released price in spite of it is not refused by a node.
