# `lost --put-back` repeated a job whose stream had been deleted

**Fixed.** Found by an independent check of the core.

**How it showed.** A scheduler gave a job to a stream that `--into` did not name. It ran, the stream was deleted, and the command put it back with no objection.

**Cause.** Only the streams that still existed were asked whether they had dropped entries.

**Fix.** The history notes each stream that is deleted, overwritten or expires, and that is an objection too.

**Cost.** A small record for each such stream.

**Test.** `a_job_that_went_to_another_type_or_database_or_was_changed_is_not_put_back`.
