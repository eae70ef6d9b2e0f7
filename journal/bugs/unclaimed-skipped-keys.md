# `waybill unclaimed` skipped keys past a shard's first 1,000

**Fixed.** Found by an independent check of job queues.

**How it showed.** Beside 1,000 other keys with entries, `--requeue --through eu-0` found no job and exited with 0.

**Cause.** A shard's listing of keys has a cap and no cursor.

**Fix.** The command also asks each shard for its keys by a search, which reads a snapshot in pages, away from the replica's loop. The search knows the user's keys, so its cursor reveals no other.
A first fix only made the command fail at the cap, which a user with a filtered listing never reached. That check stays for a shard that cannot be searched, as one of release 0.2.

**Cost.** One or two more questions to each shard.

**Test.** `the_keys_past_a_shards_first_thousand_are_listed_too`.
