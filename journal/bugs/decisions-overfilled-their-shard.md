# Decisions took their shard to 250% of `max_memory`

**Fixed.** It was a lead from an independent check. A pipeline of 40 `COPY`s of 500 kB to another shard left a decider of 8 MiB with 20 MB.

**Cause.** A decider keeps each value until its holder has it, and for 0.7 s more. Only a fixed 128 MiB bounded that.

**Fix.** From level 3 it puts requests across shards off while its decisions take over an eighth of `max_memory`. They wait as for a turn. Decisions that are long overdue do not count, so a dead holder stops no one else.
So a shard sends others about an eighth of its memory a second at most.

**Test.** `crossing_limits::values_on_their_way_to_other_shards_do_not_fill_the_deciding_one`.
