# `remove-shards` dropped a shard's history when it was run again

**Fixed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** It was interrupted after it had closed the shard, and two of that shard's four nodes died. The next run exited with 0 and copied nothing, so all 10 pops were gone.
- **Cause.** A shard without a majority that the others could spare passed for one that had never run.
- **Fix.** It asks a shard that stays which shards are closed, and copies the history of each from any replica. If none answers it fails, unless `--accept-loss` is given. It also waits for the archive of each that answers, and takes no silent survey for a yes.
- **Test.** `history::interrupting::remove_shards_keeps_the_history_though_the_closed_shard_loses_its_majority`.
