# A token was given again after its stream was deleted

**Found by** an independent test of the new forms of `WB.LATER`.

**How it showed.** `WB.LATER`, a `DEL` of the stream and another `WB.LATER` shared a commit. The deleted job's token then cancelled the new job.

**Cause.** A token was the commit's time, or one more than the stream's last ID, which went with the stream.

**Fix.** From level 4 a shard keeps the least token that it may give next. That number does not follow a stream's last ID, or one `XADD` with a high ID would use up the tokens of every stream.

**Cost.** One number in the checkpoint.

**Test.** `tokens_go_on_rising_when_their_stream_is_deleted`.
