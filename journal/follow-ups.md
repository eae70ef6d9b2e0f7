# Jobs between a removal and a push

**Decision.** Whatever a script or transaction removes and returns gets a receipt, and what it only moves gets none. The gateway keeps
that receipt open through the client's *follow-up*: the writes from its IP address, until they stop or have had a second for each item.
Such an item is only ever `in-doubt`. A stopping node goes on serving until the follow-ups have ended, for up to a minute.

Since [bug 2](bugs/02-silence-cleared-a-receipt.md), a follow-up that ends in silence lists its items as `unseen`. The rules here only choose which are in doubt.

## The problem

Sidekiq and Huey remove the jobs that are due with a script, and then push them. On Redis the gap between the two is microseconds. Here each push
takes a commit, and Huey takes every due task at once, so 300 tasks were in one process's memory for 40 s. Only pops had receipts.
A review lost 16 of 652 delayed Sidekiq jobs through faults, and 281 of 300 Huey tasks in one clean restart. None was in the ledger.

The opposite error was there too. A script that popped a job and pushed it elsewhere left a receipt. If its reply was never sent, the job was listed as
`undelivered`, and following the guide ran it twice.

## Which items

| Option | Why not |
|---|---|
| Compare each changed key with its copy in the undo log | It needs no code in the commands. But its cost depends on how a replica happens to share blocks, and the meter must count alike everywhere. |
| A receipt for everything removed | `DEL` of a million items would take a million receipts, and trimming a log would fill the ledger. |
| **Commands note what they remove from keys that the request has read, and what they store. The reply is matched at the end.** | Chosen. The work is in proportion to what was read, which has been paid for. |

We first covered only lists, sets and sorted sets. The commonest hand-written delay queue keeps ids in a sorted set and payloads in a hash, and returns
only the payload, so it would still have vanished. Fields and strings were added, and with them the rule that an id goes with its record.

A script can store a job in a form that we cannot recognise, as Laravel's does. No analysis is therefore good enough for the word `undelivered`, and these items never get it.

## How long

| Option | Why not |
|---|---|
| Until the connection's next write commits | It covers one of Huey's 300. |
| Until the connection has pushed as many items as it took | redis-py's pool hands the connection to a worker's `BRPOP` between two pushes, so the pushes come on other connections. On a shared connection, others' pushes end it early. |
| Until each item's bytes are seen in a write | Sidekiq adds a field to the job before it pushes it. |
| A fixed time | A held write outlasts any. |
| **Until the client's address is quiet, or a time for each item has passed, counted in beats that wait for unanswered writes** | Chosen. It errs toward too long, which costs only entries in doubt if a fault comes. |

None of the losers was built. The first three were ruled out by reading the two libraries.

Three refinements keep the ledger useful.

- A connection that sends the same request again is done with the last. So if it has [been seen to push](pools-across-nodes.md#a-stopped-node-is-a-lost-node) those items, a crash lists one or two of a busy Sidekiq's jobs, and not the last three seconds' worth.
- A client that reads a list, deletes it and closes, as a web request does with flash messages, leaves no entry. Otherwise a calm cluster's ledger would grow for ever.
  The price is that a process which dies before it sends its first write is not noticed. That gap is as narrow as on Redis.
- Settlements name these receipts apart, so they do not hold up the confirmation of pops behind them. They also renew them, or Huey's tasks would be listed after 5 s of a healthy run.

## The grace period, and three wrong versions of it

1. **Serve only the hosts with follow-ups, and wait only for scripts and transactions.** This passed the trial below, but `ZPOPMIN` and then `LPUSH` was still cut in two,
   because a connection closed as soon as its pop was answered. It also accepted other hosts' connections only to close them, since a pool needs the listener to stay open.
   "Let a stopping node wait briefly for clients that have just popped, and serve everyone while it waits" replaced it. Now only requests for more work are refused.
2. **Refuse only exact repeats.** The simulator's transactions all differ, and they held a node for a whole run. A script with a fresh token in each call would do the same.
   Refusing every call of such a script could refuse the follow-up itself, so the node just stops waiting after one more.
3. **Close a connection whose blocking pop is interrupted.** The pop could still win its job, and Huey then sent its next write on a connection that was closing.
   That lost 2 of 484 tasks in the trial. The connection now closes only if the pop comes back empty.

The minute is a constant. It is enough for about 400 of Huey's tasks between continents, and a larger batch is listed. A setting would have to be kept in step with three service managers' timeouts.

## A death that was noticed too late

Default seed 4000119 lost 28 jobs. A scheduler died in the middle of its first push, and the reply to that push then found no room in the socket for 6 s.
The gateway judged a parting only when the socket was gone, and by then the host had been quiet for long enough to seem done. It now judges
the parting as soon as the connection has run its last command.

Seeds 5003172 and 5006414 lost jobs in another way. The dying scheduler had sent its push behind a `SELECT` on a new connection of its pool. The unread reply made
that connection end in a reset, which swallowed the push, and the connection that took the jobs closed in good order. A reset now puts in doubt the unfinished
follow-ups of connections that close at about the same time. We did not let it touch the host's other follow-ups, since some pools close every idle connection with a reset.

## Numbers

`scripts/queues restarts sidekiq huey` queues 484 delayed jobs for each library through six clean restarts, and 480 more through six kills. These runs had two shards,
on 32 cores at a load of 60 to 80. The columns after the kills count both halves.

| Build | Library | Lost in clean restarts | Lost in all | Only in the ledger | Ran, and in the ledger | Longest stop |
|---|---|---|---|---|---|---|
| Before | Sidekiq | 3 | 5 | 32 | 8 | 1.4 s |
| Before | Huey | 78 | 283 | 17 | 4 | |
| Version 1 | Sidekiq | 0 | 0 | 42 | 10 | 18.7 s |
| Version 1 | Huey | 0 | 0 | 166 | 17 | |
| Version 3 | Sidekiq | 0 | 0 | 42 | 13 | 18.3 s |
| Version 3 | Huey | 2 | 2 | 160 | 18 | |
| Now, two runs | Sidekiq | 0, 0 | 0, 0 | 32, 39 | 16, 14 | 22.4, 18.0 s |
| Now, two runs | Huey | 0, 0 | 0, 0 | 176, 248 | 87, 13 | |

The clean restarts left nothing in the ledger. In these runs every client had one address, which makes a node wait longer than it otherwise might.

Four million pipelined `LPOP`s on one node took a median of 1,274 ns of user time each, against 1,275 with the new checks taken out. That is six runs of each, from 1,192 to 1,512 ns, at a load of about 65.

## Memory

Receipts that follow-ups renew count towards `max_memory` once they are 5 s old, since they can last for minutes. We first counted them from the start, and a full shard then got no room from a script's pop for seconds.
Overdue receipts are listed in one pass. Each used to search all the renewed ones, which took quadratic time.

## Still open

- A pool that dies between two pushes is noticed only if it has pushed on the connection that took the jobs, or if a connection is reset.
- An entry does not say whether its item was pushed before the fault, so requeueing all of a batch runs some jobs twice.
- A move of the slot lists a follow-up's items after 60 s, even if they are then all pushed.
- A lone pop's receipt still ends with its delivery. A worker that needs a write before it runs its job, as Huey's does, can lose that job if its node is killed just then.
- Entries of streams get no receipts.
- For a few seconds a stopping node accepts a worker's connection and then closes it at its pop. A client that fails over only when it is refused waits that much longer.
