# A returned job undid `PERSIST`

**Fixed, but for two corners.** Found by an independent check of the core. It came with [an earlier fix](returned-job-outlived-its-key.md), and was never released.

**How it showed.** A worker died as it popped from a list with a TTL. The list was made persistent, and emptied. The job then made it anew with the old end, at which later pushes vanished too.

**Cause.** No change of the expiry reached the end in the receipt.

**Fix.** A shard keeps the last 4,096 changes of its collections' expiries, and a return goes by the latest since its pop. If they do not reach back that far, the key gets no TTL.
To rewrite the open receipts instead would cost a queue that sends `EXPIRE` with each push a pass over all of them.

**Cost.** Up to about 150 kB of a shard's state.

**Still open.** The change is missed if the slot moves between it and the return, or if another shard ran it as part of a request across shards.

**Test.** `a_returning_item_undoes_no_later_change_of_its_keys_expiry`.
