# A shard that was down held up a healthy shard's queue

**Fixed in part, and never released.** Found by an independent check of [the order behind early replies](early-unknown-lost-a-retry.md).

**How it showed.** Under `clients.hold`, one pipeline pushed to a list in each of two shards as the first lost its majority. Other connections of its host then got no reply to pops and pushes on the healthy list.

**Cause.** They waited for the whole pipeline, though its write to their slot had been applied.

**Fix.** A slot is released when the pipeline's last write to it is applied (`node/unordered.rs`).

**What remains.** If the first shard gives no time bound, as when the node reaches none of its replicas, the second write cannot be sent, and its slot stays held up.
To let later writes pass would have a confirmed `SET` overwritten by an earlier one, and to drop it loses a push in every short cut. Both were tried.

**Tests.** `a_write_that_has_been_applied_holds_up_none_though_its_pipeline_is_in_doubt` and the `known_bug_` test that follows it, in `crates/gateway/tests/pipelines/resends.rs`.
