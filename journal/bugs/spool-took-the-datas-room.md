# While the store was away, the spool made writes get `OOM`

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** With only the store away, on disks of 400 MiB, a quarter of the writes that grew the data got `OOM`. With four shards on a node, half of them did, though the data did not grow.

**Cause.** Two budgets did not know of each other. The disk's limit on data took the spool for somebody else's files. The spool left free what one shard needed at that moment, and never shrank.

**Fix.** `Capacity` counts all spools as free room, and gives each what the data and the logs leave. A spool grows to half of that, and gives up its latest files above three quarters.

**Cost.** Data that grows during an outage of the store can now cost the archive a gap.

**Tests.** `a_spool_gives_its_room_to_data_that_grows` in `crates/sim/tests/cluster/archive.rs`, and `the_spools_change_no_limit_and_get_only_what_all_the_data_leaves` in `crates/host`.

**A wrong first fix.** It derived the spool's room from the limit on data, which is 0 on a disk that something else has filled. A second tester filled one for 5 s, and the whole spool was deleted.
The room now follows the sizes alone, and a log that merely could be larger takes none of a spool's (`a_spool_stays_on_a_disk_that_something_else_fills_unless_the_data_needs_its_room`).
