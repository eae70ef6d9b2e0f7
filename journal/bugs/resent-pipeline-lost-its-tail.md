# A re-sent pipeline lost its later pushes

**Fixed, and never released.** Found by an independent check of recorded requests.

**How it showed.** Under `clients.hold`, redis-py timed out on a pipeline whose head had been answered, and sent it again. The head's copies got `UNKNOWN`, and the later pushes `TRYAGAIN`. The library raised only the first error, so two jobs of three were in no list.

**Cause.** A refused copy raised a fence, as a failed write does. But its first had run, so there was no hole to prevent.

**Fix.** A copy raises a fence only if the first failed, or its outcome is lost (`node/retries.rs`). Nor does it keep a void write ahead of it from being sent again. A strict pipeline still ends at any copy.

**Cost.** None is known.

**Tests.** `a_copy_stops_the_writes_behind_it_only_if_the_first_has_failed` and the one that follows it, in `crates/gateway/tests/pipelines/resends.rs`.
