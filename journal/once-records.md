# Small `WB.ONCE` records, and a repeat after a requeue

**Decision.** `WB.ONCE` records are packed in a log, in the order in which they expire, with a hash of the id in place
of the id. Requeueing or dropping an item revokes the stored reply of the pop that took it.

## The size

The guide's recipe makes five records for each job. Each was an entry in two ordered maps, with three allocations, and
was counted as 256 bytes plus its id and its reply: 1.5 KB a job, for five minutes. That filled a shard with no keys.

| Option | |
|---|---|
| A shorter window | It weakens the promise, and a retry can come minutes later |
| Let the client release an id | It needs another command for each write, and clients that forget it gain nothing |
| A map for each minute, dropped whole | Each lookup searches six maps, and records live a fifth longer |
| A log and a small index | Chosen. A record is 27 bytes and its reply, and an index entry is 10 |

The log is its own order of expiry, which removes the second map. The id is 128 bits of SHA-256, because a user who
could find a collision could read another's reply. The command's digest only catches a client's mistake, so four bytes
do. The expiry is rounded up to 17 ms, to fit five bytes.

On a local cluster, the recipe left 60.9 MB in `once_bytes` for 219,000 jobs, which is 278 bytes a job. A replica's
resident memory grew by 76 MiB in that run, its retained envelopes included.

Records count toward `max_memory`, but refusing every `WB.ONCE` on a full shard would stop the workers that drain it.
So they always have an eighth of the limit, and large replies never get more than half.

## The repeat

A pop's reply was lost, and its item went to the ledger. An operator requeued it, and a second worker popped it. Then
the first worker repeated its pop and got the stored reply, so both had the job. The simulator ran this very sequence,
but its judge expected a repeat to give the first reply whatever had happened since.

A repeat could run afresh, but a delayed copy would then take a job that nobody waits for. It could answer nil, but nil
says that the list is empty. So it gets an error that says to pop again with a new id. `WB.DROP` revokes the reply too,
since whoever drops an item may have queued it again by hand. The judge now demands the error exactly when the item has
left the ledger.

One case remains, and is why an entry is marked `in-doubt`: a reply that is already on its way cannot be recalled.
