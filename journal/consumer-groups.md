# Consumer groups

FastStream, Taskiq, Docket and Spring Data's listeners did not run, and no job came back by itself. The aim was Redis 8.8's commands, with
its replies, on every replica alike.

## Dates, not ages

The plan was to time pending entries by the shard's age, as expiries are. An age means nothing on another shard, so every move and restore would
have had to shift each pending entry, or find each stream. Expiries have an index for that, and streams have none.

Pending entries carry dates instead, as in Redis. Nothing is shifted, and an export needs no conversion. No promise rests on them: a wrong date has an entry claimed sooner
or later, and a claim is allowed to repeat work. The price is that a jump of most wall clocks can make `IDMP` forget early, as it does in Redis. `WB.ONCE` keeps its ages.

## Groups as further elements

A stream's checkpoint, its edits in a move and its digest all walk its items. No entry can have the id 0-0, so a group, a consumer, a pending entry or a remembered message is
an item with that id. Each sets or removes one thing. So a whole stream and a stream's changes are the same notes, a stream without groups has the bytes and the digest that it had,
and the chunk format did not change.

One ordered map of encoded notes would have been less code, but every command would have decoded and encoded what it touched. Typed trees were chosen without measuring that.

## A backlog is never too large

Redis returns a whole backlog to an `XREADGROUP` without `COUNT`. Here the meter would refuse that for ever, which is the bug that Laravel met with scripts. So these commands stop at a quarter of the limit on work.

Redis also walks past pending entries whose entries were trimmed, on every `CLAIM`. With 50,000 of them the walk would use the page up, and nothing would ever be claimed. So a read takes
such an entry out of the line, once. It stays pending, as `XPENDING` must show.

## What was checked

- **Redis 8.8.0**, on 80,000 random commands in both protocols, with `XINFO STREAM FULL` after nearly each. Ids are drawn from the far future, so that `*` is the same on both. Redis's source was read for its
  order of errors and its rules for `lag`. The one difference that came up is left: an `IDMP` that fails on an exhausted stream leaves Redis an empty producer. Streams stay within one of Redis's nodes there, since it trims with `ACKED` by its nodes.
- **The simulator's model** runs the groups in the alleged order. It has no clock, so it believes which entries were idle. It does not check which waiting consumer goes first.
- **The four libraries** ran every job once on their default settings, at the first try.

## Docket's far worker

In the trial of faults, Docket's worker in ap ran no job for 7 s, which the trial takes for an outage. A tap showed that it was polling all the while. It blocks for 250 ms, and its commit takes 150 of them,
so it is in line for 100 ms, and the near workers are always ahead. The trial's jobs also come every 500 ms, in step with it. No job was delayed. The example now blocks for 2 s.

The trial then reported three jobs as missing, since it did not look in groups. It now does. In its next run 3,362 jobs were acknowledged, and all but four ran once. Those four were pending, with their entries.

FastStream's first trial of speed never ended. It makes its group at `$`, and so skipped the backlog, as it would on Redis. The example's producer now makes the group.
