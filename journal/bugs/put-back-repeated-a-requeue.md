# A put-back repeated a requeue that had come since its look

**Fixed from level 4.** Found by an independent test of the core, on real processes.

**How it showed.** `history --put-back` was working through 50 lists. Their hung worker was killed, its jobs were listed, and `unclaimed --requeue` ran for the last list. That list had its job twice, and both tools reported success.

**Cause.** The tool reads the ledger and the history once, and writes for up to 150 s. A shard guarded only the other order, a put-back and then a requeue.

**Fix.** A shard notes when it last requeued or returned each removal. A put-back says up to when its sender has read the history, and is refused if there is a later note. Run again, the tool sees the requeue and leaves the job alone.

**The same elsewhere.** If the tool had seen an entry, it sent `WB.REQUEUE`, and took a 0 to mean that someone else had settled the job. But a late confirmation or a repeated pop withdraws an entry too.
The record then counted as settled for good, with its job in no list. Now the shard refuses that write as well, and notes nothing.

| Other option | Why not |
|---|---|
| Look again just before each write | It only narrows the race |
| Refuse every put-back for five minutes after a requeue | The ledger cannot tell the equal items of one commit apart, so the others would wait too. The tool of release 0.2, which names no time, gets this |
| Refuse only the first try | A second operator with an old look would pass |

**Wrong guess.** The first fix looked for the note in the slot of the put-back's id. Outside database 0 that is not its key's, and an independent test doubled the job there. `so_does_one_in_another_database` guards that.

**Cost.** Each requeued or returned item takes the memory of a `WB.ONCE` id, 55 bytes, for as long. Below level 4 the race remains.

**Tests.** `a_put_back_fails_if_its_job_has_been_requeued_since_its_sender_looked` and `a_put_back_whose_entry_has_been_withdrawn_fails_and_can_be_tried_again`.
