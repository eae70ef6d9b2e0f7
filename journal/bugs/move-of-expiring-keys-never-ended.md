# A move of expiring keys never ended

**Found by** an independent check under load.

**How it showed.** The move's brake went to zero, and the slot took no push or pop for as long as its keys kept expiring.

**Cause.** Once 256 KiB of names had gone since the last pass, the next named every key that was left. That took long enough for as many to expire again.

**Fix.** A pass names the keys that have gone, in as many patches as it takes. It names the others only if those are fewer.

**Cost.** None measured.

**Test.** `a_pass_names_the_keys_that_have_gone_and_not_all_that_are_left`.
