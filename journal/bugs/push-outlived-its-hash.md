# A pipelined push outlived its failed hash

**Fixed**, but for [mixed connections](../every-save.md), and within the limits that [the design](../whole-jobs.md) lists.

- **How it showed.** A hundred producers pipelined `HSET` and `RPUSH` while two nodes of one shard were paused four times. Between 1,521 and 1,963 queued jobs had no hash. Beside a full shard, 10 of 20 had none.
- **Cause.** Shards commit separately, and a fence covered one slot.
- **Fix.** A hand-out follows its saves, and shares their failure. The same runs leave none of 15,387, and none of 20.
- **Tests.** `pipelines::hand_outs` in the gateway, and `whole_jobs` in the simulator.

## Behind a transaction that was undone

- **How it showed.** With no fault, `MULTI`, `HSET`, an `EVALSHA` of an unknown script, `EXEC` and `RPUSH` queued a job with no hash. Redis would have saved the hash.
- **Cause.** Only a list of errors about limits stopped later writes.
- **Fix.** Any transaction that its shard undoes does so from level 4, so a new reason needs no entry. The exceptions are `STALE`, since one late booking must not fail the others in its pipeline, and a mistyped subcommand or `CROSSSLOT`, for which Redis or Redis Cluster discards it too. The first form also stopped writes behind `CROSSSLOT`, which the oracle of one shard against two caught.
- **Test.** `whole_jobs::no_push_outlives_a_save_that_only_waybill_discards`.
