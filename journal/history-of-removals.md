# A history of removed items

**The problem.** A job that a scheduler took and failed to push could be on no record ([bug 02](bugs/02-silence-cleared-a-receipt.md)), and so could a late reply after a freeze ([bug 19](bugs/19-late-reply-after-a-freeze.md)).
No node can see every such failure. So each replica now records every removal, and [questions are asked afterwards](finding-lost-jobs.md).

## Where the records come from

| Option | Outcome |
|---|---|
| Replay the log for each question | Minutes to hours for each, and only back to the last checkpoint. Not built. |
| Append the receipts | A trial did: 77 bytes for an item of 36, and 247 for one of 200. But `LMOVE`, lone `LREM`, `SREM` and `ZREM`, and whatever a script does not return have no receipts. To give them some would change the replicated state. |
| **Commands tell a recorder** | It is unmetered and changes no reply, so it needs no level, and old logs are recorded too. An undone request truncates it. |

Dropping a key or a range takes constant time, and listing its items does not. We thought of handing a copy-on-write clone to the writer's thread. But one `DEL` of 5 GB would then push out all else, so a bound was needed anyway.
With 16 MiB for each envelope, the copy is made on the spot, and the rest is counted.

The trial proposed two series of files, so that a hot queue cannot push out what scripts remove. But a batch consumer or BullMQ is a hot queue of scripts. So there is a third, for what scripts take from sorted sets.

## When it is synced

In the trial the hot queue's p99 rose from 159 ms to between 214 and 244, probably because it synced 64 MiB at once.
The log already holds all that is needed to make the records again. So the history is synced only before a checkpoint, and writeback is started, without waiting, after every 256 KiB. Segments have 4 MiB, so deleting one needs no sync either.

A segment's name says which span of order time it holds, and a sync renames it. That replaces an index, marks for gaps, and the repair of torn ends: a start only lowers the names to the checkpoint's time.
A slow disk, a full one, damage, a peer's checkpoint and an empty folder all leave the same kind of gap, and one loop fills it from the peers.

## What it costs

A million pipelined pops from one node, with the dev profile, and the recorder on and off in turn. CPU is by thread, in nanoseconds for each pop.

| Item | Replica's loop, off | On | Writer | Bytes on disk | A search of all | `lost`, parsing all |
|---|---|---|---|---|---|---|
| 36 random hex digits | 945, 983 | 1,001, 1,040 | 195, 195 | 39 | 0.2 s | 0.3 s |
| 190 bytes of Sidekiq's JSON | not run | | 506 | 83 | 0.7 s | 0.7 s |

At 500,000 pops a second that comes to 3% of a core in the loop, and 10% of one in the writer. Sharing the key and the node between records took the small item from 77 bytes to 41, and lz4 to 39. For the JSON, lz4 took 195 to 83.

In `waybill measure local open`, at 25,000 pops a second, the four writers together took 0.05 cores. The p99 of us-east was 318, 430 and 853 ms with the recorder off, and 562, 309 and 615 ms with it on.
The machine had a load of 80 to 90 on 32 cores, so **those runs say nothing about the p99**, and `peak` could not reach its rate either way.

## When its shard is removed

At first a removed shard took its history along. An audit then lacked 9,737 removals, and `waybill history` still exited with 0.

| Option | Outcome |
|---|---|
| Only exit with 3 | Kept for a history that is gone all the same. Alone, it would make every later search doubtful. |
| Records move with their slots | Not built. Segments are by time, so each move would read and rewrite the whole history. |
| `remove-shards` saves it in the operator's folder | Not built. `lost` and its alarm ask the cluster. |
| **Another shard copies the files** | Chosen. Its *legacy* begins as one gap, so the loop that fills gaps copies it, and mends it later. |

We looked for a function from a removed shard to its heir. None that we found both stays the same when shards are added, and spreads 60 shards that are replaced by 60 others.
So each shard searches its legacies with its own records, and says which it has. The asker drops a record that it gets twice.

The legacies of a shard share one more `history_size`. A cluster that shrinks to a tenth so keeps only the latest ninth of each full history, and says from when.

## Searching

The HTTP port has no TLS and no users, and the peer port needs a node's certificate. So a query comes as `WB.HISTORY` on the client port, and the gateway adds its user's permissions.
It then travels on a transfer link, which has a thread of its own, so that neither a search nor a long answer ever queues ahead of a heartbeat.

At first a node tried a shard's replicas strictly in turn, so one that was cut off took 10 s for each. Now the next is dialled after 0.5 s.
