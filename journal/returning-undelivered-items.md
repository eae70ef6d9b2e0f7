# Undelivered items go back by themselves

**Decision.** A plain pop's item whose reply was never sent is listed, and a replica then has it put back, by an op that names its key. Nothing that may have been delivered goes back.

## The problem

When 20 workers left `BLPOP` just after a push was sent, all 20 jobs became `undelivered` and waited for an operator. That is an ordinary deploy. The label already meant "always safe to requeue".

## Who puts them back

| Option | Why, or why not |
|---|---|
| The settlement itself, or a chore | One commit sooner. But those name no keys, so a read in another region would not wait, and could miss an item that a third had seen. |
| The gateway adds an op behind its settlement | As quick, and right. But it cannot cover a late entry in a taker, a restore, or a settlement that outlasts its envelope, so the next option would be needed too. |
| An errand of `WB.REQUEUE`s, by id | It needs no new op. But a restore can use an id again, for an item in doubt. |
| **An errand that names only the key** | Chosen. The entries that return are replicated state, so a stale or repeated errand does no harm. |

Only the last was built. Every replica sends it, so no lease or timer decides whose turn it is. That costs up to three empty ops for each key and round.
That the key must be named follows from the rule for reads. Three scenes without it showed no stale read, so no test would notice its loss: a replica seldom holds an envelope below its horizon that another has applied.

## In their order

The first version sent the errand at once. A pipeline of two pops came back reversed, since its doubts were in two settlements, 250 ms apart.
A replica now waits until every receipt that was open is closed. On a busy shard that adds about half a second, and five while a node is dead.
To let a later return slip in behind an earlier one would need a memory of what has gone back, and a search by value. We did not build that.

Entries were also ordered by their ids, which follow the reports. Workers of several nodes that one push wakes share a time, so receipts now have a rank within their envelope.

## What does not return

- **A muted client's item.** `CLIENT REPLY OFF` with `RPOP` is a way to trim a list, and the item must not come back. So the gateway says in each doubt whether it returns. That also made the setting free of any level.
- **Anything popped at level 1.** Its receipt does not say which end it left, and an operator may already have dealt with the entry by hand.
- **A key of another type.** The first failed attempt makes the entry an ordinary one. To wait for the type to change would bring a job back at a surprising time.

A full shard takes the items, as it takes `WB.REQUEUE`. To wait for room would starve them behind producers who fill it at once.

`WB.REQUEUE` keeps `LEFT` as its default, which release 0.1 documents. `BACK` is new.

## The judges

A returned item breaks first-in, first-out, so each judge had to learn exactly how far.

- The simulator's model runs each return. It demands a lone pop that nobody got the answer to, one return for it, each connection's order, and no `undelivered` entry at the end. Tests that count stranded jobs count returned ones too.
- `waybill check` cannot see a return. It gives each item that was passed over an unanswered pop of its own, which was sent in time and had not lapsed before the push. With no such pop, it is as strict as before.
  Its search of small keys lets the item of a pop in doubt come back once, at its end. A return can hide a `BLPOP` that ran too late, so only the stories with `BLMOVE` still show that.
- The audit reads returns from the history, and allows as many as there were unanswered pops.
