# Importing from Redis, and restoring slots that have moved

**These decisions stand.** An import is an ordinary client of both sides, keeps no record of its progress, and renames each
collection into place. An export is made from a backup. A backup records what each shard claimed, and `restore` works out
one owner for each slot from those claims and from the running shards'. The alternatives below were argued, not built.

## The import reads with commands
Acting as a replica of Redis would give one moment's data and then the changes. But hosted services often forbid `PSYNC`, and
it needs a parser for every encoding of every RDB version, as does `DUMP`. `SCAN` and ranged reads work everywhere, and
Waybill has the same commands, so one reader serves both sides and the verification. The price is that writers must stop
for the last run, which reads everything twice.

## No write adds to the real key
The obvious way to repeat a list safely is `DEL`, then `RPUSH` in pieces. It is wrong here: a write whose connection broke
may take effect after another connection's later commands, so a dead import's `RPUSH` can land behind its successor's `DEL`.
`WB.ONCE` would cover only five minutes. So each attempt builds under a staging key of its own, in the real key's slot, and
renames it. A late piece then makes only a stray key that expires. `RENAMENX` also gives "never overwrite" with no race.

With that, a progress file has nothing to add. Comparing a key costs a local read, and skips its write.

## Speed
One run, on a machine that other work kept at a load of 80 on 32 cores, so it is a floor and no benchmark. The cluster had
two shards in four regions 60 to 150 ms apart. Redis had a million strings of 100 bytes, 100,000 small hashes and one list of
two million items.

| | Seconds |
|---|---|
| Import, with its verification | 35 |
| `--verify-only` | 20 |
| Export, with its backup | 5 |

`DEBUG DIGEST` of a Redis that started from the export equalled the original's. Reading takes more of the time than writing
does, and nobody has yet looked at why.

## A backup in mid-move
Waiting for moves to end would let a long rebalance block backups. It is not needed: the giver keeps the slots' contents
until the taker has committed *take*, so at any one time some shard has them. The holder is whichever owned the slot last.
`backup` checks that every slot has one, and fails otherwise. Receipts stay with the giver after *take*, so a restore ends the
giver's sessions and hands over the entries with the code that the move would have used.

## One shard beside running ones
Giving a restored shard its saved slots makes two owners or none once any have moved. Refusing in that case would leave no
way to recover a shard after a rebalance. So it gets what the others do not own. They are asked about one order time, since
a slot that moves between two of them could otherwise be seen in neither.

Refusing during a move fails too, because a move with a dead shard never ends. The restored shard takes up its side
instead. As a giver it begins as if it had given the slots and been told to cancel, so the taker's log decides, even about a
*take* that was still on its way.

Each node runs `restore` by itself, and the answers may change in between. A hash of the result therefore goes into the
founding's time, and a disk with another result is turned away.

## Not tested
The simulators do not restore while slots move. A unit test restores after every step of a move, against every later step
of the other side. The tests on real processes meet whichever steps their timing gives.
