# A settled job is listed again

**Open.** Found by an independent check of the manual's caveats.

**How it shows.** A job was put back and ran. Its shard settled 80,000 others, its first worker then died, and the job was listed as in doubt.

**Cause.** A shard keeps marks for only its last 65,536 settled removals, and a gateway keeps the copy of an unread job for as long as its connection lasts.

**Fix to try.** Keep a mark while a gateway may have a copy that is as old. No attempt has been made. Gateways would have to tell every later owner of the slot too, and one hung worker would keep all later marks.

**Test.** `known_bug_a_settled_job_is_listed_again_after_many_later_settlements` in `crates/machine/src/state/tests/recalling.rs`.
