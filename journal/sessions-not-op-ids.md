# Exactly once by numbered batches, not by an id for each op

> **One detail is replaced.** The 5 s after a freeze are gone: a `WB.ONCE` now counts its age from [when it may have reached its socket](late-replies.md).

## The problem

A gateway whose replica dies must send its writes through another, without any being applied twice,
without a hole in a pipeline, and fast enough that the slowest pop stays under 600 ms. The first design
gave each op an id and a deadline, kept in a replicated table until the reply was confirmed.

## Options

Weighed on paper; only the third was built.

1. **An id for each op.** At a million ops a second on one list, every replica would insert into and
   delete from a table of over a million entries for each op. That is likely to cost more than the pop
   itself, and the table must be snapshotted. Order within a pipeline needs a second mechanism.
2. **Close the session, then open a new one.** Closing says exactly what was applied, and is easy to
   reason about. But it costs two commits after the seal: about 650 ms with the detour.
3. **Number the batches, and resend them under the same numbers.** One counter for each gateway and shard
   gives exactly-once and order together, and a failover costs one commit.

## What the third needed

An op that must not be sent again (its client was told `UNKNOWN`, or a later op is already in another
shard) still has to fill its place, so a copy can carry blanks. That opens three ways to a hole, each a
stale copy of batch *n + 1* applied after batch *n* did less than its gateway then believed:

| Batch *n* was | The stale copy is recognised by |
|---|---|
| applied with blanks | a lower `attempt` |
| given up on and skipped | a `base` below the skip |
| cut short by the shard (replies or memory over a limit) | a `received` below that outcome |

A first version refused every op that came back blank. For a connection that holds millions of writes
through a cut, that would have refused everything queued behind them in the same slots. If nothing
behind a blank took effect, no order is at stake, so the tail is now sent again instead.

## `WB.ONCE` across shards

"The same id with another command is an error" cannot be checked in the key's shard alone: the other
command may have keys elsewhere. So the id is first claimed in its own shard, at the price of a second
commit. Claims change no key and go out in parallel, so a pipeline pays that once. An id with the key's
`{tag}` skips it.

## A copy that outlives its id

Found by reading: a hold can last 30 minutes, and an id is remembered for 5. A client that loses a cut-off node repeats
its write elsewhere. If the node never saw the connection end, it would run its own copy after the heal, and after a
long cut that is a second run. TCP keepalive ends a vanished client's connection in 4 minutes, but not one that a client
or a balancer keeps open. A parked pop that was dismissed and is sent again does the same. Remembering ids for
35 minutes would take seven times the memory, so the gateway refuses such a copy instead
(`gateway/src/client/once.rs`).

That left a command that lies unread in a frozen node's socket, since its age was counted from when it was parsed. Now a
gateway that has not been advanced for a second counts all that it parses in the next 5 s as being as old as the freeze.
The rule is the node's and not a connection's, so it covers the listen queue too. Its price is `TRYAGAIN` for fresh
`WB.ONCE`s in the 5 s after a freeze, or a start, of five minutes. The test is in `gateway/tests/pipelines/long_gaps.rs`;
no real process was frozen for so long.

Still not counted, and said so in the promises: time in the network, a suspension that stops the monotonic clock too, and
time unparsed behind a blocking pop or a full hold buffer. The same rule for each connection would cover the last, but a
worker that pipelines a `WB.ONCE` behind each slow pop would never leave its thaw, and be refused for ever.
