# Linearizable reads without a round trip

**A write's order time is the moment at which it becomes visible. No replica applies it sooner, and a read includes every
write up to the latest time that the clock could show.** This stands. [docs/consistency.md](../docs/internals/consistency.md) teaches it.

## The problem

Reads used to be causal for one connection. A review ran stock clients with a pool over several nodes, with no fault at all.
A quarter of popped jobs missed the hash that had been pipelined before their push, and a quarter of reads of a hot key missed
the client's own write. The first read on a new connection took 150 to 200 ms, since it had to assume the worst about its past.

We had met each of these with a mechanism: connection ages, pools by address and name, tokens, and answers shared between
connections. Each had its small print, and a stock client used none of them.

## Options

| | A read costs | Safety rests on |
|---|---|---|
| Sessions and tokens, as before | 0.2 ms, but 150 to 207 on a new connection | the client |
| A round of heartbeats for each read | an RTT to a majority: 80 to 150 ms | nothing |
| Commit wait, with one `wait` for the cluster | local | bounds on the clock, and every shard keeping the same `wait` |
| **Commit wait, with the wait inside the stamp** | local | bounds on the clock |

The second stays, as `reads = "quorum"`. The third was the design that we were given: a write with time `t` is applied at
`t + wait`, and far regions stamp ahead by the difference between their commit latency and the quickest region's. It needs `wait`
in the cluster file, a check that it still fits, and a change that is committed in every shard's log before any read relies on it.

Shifting every stamp by `wait` gives the same schedule with none of that. Each lane stamps ahead by its own
[head start](head-starts.md), which it measures, and the rule becomes "apply at `t`". Lanes need not agree, and a wrong
head start only makes reads or writes wait. We did not build the third, since it differs from the fourth only in what must be agreed.

## Which reads wait

The applied state is always a little behind the floor, by the clock's error. A read may still use it if no unapplied write up to the floor
names its key. Each batch therefore carries 32-bit fingerprints of the keys that it writes, which the gateway knows from parsing, so a
replica never decodes a batch early. A collision only makes a read wait. Three things change keys that they do not name, and conflict with
every read: `FLUSHALL`, a push that may wake a `BLMOVE` (for the destinations of parked moves), and a backlog of wake-ups.

## What we got wrong

- **Expiry needs a commit wait of its own.** Judging it at the floor lets a replica whose clock is ahead say that a key has gone, and one
  whose clock is behind then say that it is still there. So a read that finds a key expired waits until `earliest` has passed the expiry.
- **The floors of one pipeline's reads can chase each other.** Reads go out side by side, and one is repeated if a later answer shows a
  time past its validity. With a hot key each repeat made the others stale again. The old gateway sent "aims" to the replica for that.
  Now a repeat names one floor slightly in the future for all its reads, and the replica answers as that time passes.
- **With quorum reads those repeats starved.** Each waited for another quorum, which put it past the agreed floor by a different amount in
  each shard. Seeds 430 and 503 showed it. A repeat needs no second quorum.
- **Quorum reads do not free everything from clocks.** With bounds made wrong by 100 ms, no single read was stale. But in 9 of 60 seeds an
  `MGET` saw a later write in one shard and missed an earlier one in another.
- **We blamed the clock for a bug that was not in it.** In seed 101798, with jittery links, a read in eu missed a write that ap had
  acknowledged 1 ms before. We widened the bounds, the seed passed, and two more failed. All three were `READONLY` reads at a node that had
  restarted a second earlier. It had not yet had an echo from a majority, and took itself for cut off. The wider bounds were dropped again.

## What went

`5a3a151` has all of these, and `f7cde02` is the last commit with those that belonged to the gateway.

| Removed | Why it is no longer needed |
|---|---|
| Connection ages, and pools by address and name | A new connection reads like any other. |
| `WB.TOKEN`, `WB.AFTER`, `WB.READS`, the tokens' clock | Every read is linearizable. |
| Shared answers, `share_reads_for` | They were stale by design. The direct route spreads a hot key's cost instead. |
| Aims | A floor in the future does the same. |
| Crowded detours | Cluster clients are spread over several neighbours instead. |
| [The grid](grid.md), [the two faster commit rules](commit-rules.md) | See those entries. |
