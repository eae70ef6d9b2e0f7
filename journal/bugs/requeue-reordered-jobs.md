# Jobs went back in the wrong order, or at the wrong end

**Fixed.** Found by an independent check of job queues.

**How it showed.** One push woke four workers, which died in the opposite order. `unclaimed --requeue` reversed their jobs. And what `LMPOP RIGHT`, `LTRIM` or `LREM` had taken from a list's tail went back at its head.

**Cause.** The command sorted by the millisecond and the id, and ids follow the reports. The history told the end only by the command's name, and the ledger knew it only for pops.

**Fix.** From level 3 every entry has its pop's place in its commit, whoever reports it. `WB.UNCLAIMED … WITHORDER` shows that. We added no field to the plain reply, which programs take apart by position.
Each removal from a list records its end, also for `LMOVE`. A trimmed tail is recorded from its last item on, as if popped, and an item of `LREM` gets the end that was nearer.

**Cost.** A few bytes for each batch of pops, and 8 before compression for each record from a tail.

**Test.** `jobs_of_one_commit_are_requeued_in_their_old_order_whichever_is_reported_first`, `records_that_are_put_back_from_the_last_to_the_first_restore_their_list` and `a_transactions_items_are_requeued_at_the_ends_that_they_left`.
