# Upgrading a cluster

**Decision:** each replica announces its release's level in the log, and an operator raises the level in force once all have the new one.
Whatever carries data between programs carries its level too. The one upgrade from level 1 is a full stop, after which the first new envelope raises the level.

## The problem

The log holds commands and not their effects. A replica that lacks a command answers with an error and changes nothing, while its
peers apply it, so one early use of a new command would make the replicas differ for good.

The first design guarded only the names of commands, and raised the level by itself with the last node's restart. An independent check built a
second level and rolled it in. A slot with a new type moved to a half-upgraded shard, whose replicas diverged. An option with a forgotten guard
popped a job twice while all tests passed. A price that existed only for a test became real. And no second release could have linked at all,
since versions, messages and settings had to match exactly.

## When the level rises

None of these was timed. A lookup of the level is one comparison.

| Option | Verdict |
|---|---|
| Levels in hellos, and gateways refuse new commands | Not built. A gateway cannot see what a script will call |
| The lowest announced level, by itself | The first design. The last restart ends the way back, before anyone has seen the new release under load |
| Announcements, and an operator's command | Chosen. It is one more step to forget, so `status` names it |

The rise takes effect with the *next* envelope, since an envelope's budget is priced once, at its start.

The announcements alone are not enough for the command. A node that has just gone back is still announced at the higher level, so
`waybill upgrade --finish` asks every node. Should it lose that race, the older node stops rather than apply anything.

## Leaving level 1

The new gateway and replica have none of level 1's live logic, so nothing that they append may run at it.

| Option | Verdict |
|---|---|
| Wait for every lane's announcement | With a region missing, the shard would stay at level 1 |
| Convert each folder as it is opened | Replicas stop at different places in the order, and would convert different states |
| Run each envelope at its author's level | An old envelope from a late lane would run old code on a converted state |
| Each envelope names a level, and the level in force never falls | Chosen. It costs two bytes an envelope |

An old envelope that is ordered after the first new one runs at level 2. That is safe, since no replica can have applied it, so no client has its reply.
Between the replay and that first envelope a replica serves nothing.

## Moves

Each step names its giver's level. A taker below it refuses the slots, unless all its replicas can run that level, in which case it rises too.
Refusing always would have needed another `--finish` after each `add-shards`. The giver's level already shows that an operator has finished the upgrade.

## Settings

A list of near misses cannot tell `max_memroy` from a later release's setting in general, and a list of ignorable names in the file would
hide a typo for good. So the file may state the level that it is written for, and only a program below that is lenient, and never about security or placement.

## The tests

The first test built this source twice, with a cargo feature. It could not notice a changed format, since both programs had it. Now:

| Check | Result |
|---|---|
| Folders and backups of `da9cfe78`, killed under load, in `disks::upgrade` | 550 kB checked in, and about 6 s |
| The same afresh with 100,000 keys, by hand | Nothing lost, and the old program then refuses the folders |
| 160,000 random ops, recorded by `da9cfe78` and replayed at level 1, by hand | The same replies and digests |
| A build with a third level and one more command, rolled into 8 nodes under load, two taken back, by hand | 2,363 jobs, none lost or repeated. The move to the half-upgraded shard was cancelled, and went through once all had the build |
| The simulator with `--only --upgrades --moves` | Seeds 15 to 64 pass, and 29 of them raise a level. Seed 14 ends lives late, with or without `--upgrades` |

The simulator's later release computes what this one does, so it shows only who is asked to apply which level. Its one failure on the way was the model's:
the operator put the old program on a running node's disk, and then finished the upgrade. The real command cannot see that either, and the node then refuses to start.

The test first gave the old folders free ports. Each node was then a new machine, which later came to need all three peers, so the start without
a region hung. An upgrade in place keeps its addresses, and now the test does too.

Taking out the automatic rise changed one byte of level 1's tables, since an announcement used to write down the level in force. The frozen log caught it.
