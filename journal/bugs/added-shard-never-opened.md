# An added shard never opened

**Fixed.** An independent check of crashes found it, on real processes.

**How it showed.** The nodes died between saving a file that added a shard and marking its folder. The old shards then waited for the new one for good. A shard also never opened if most of its nodes were away at `apply`.

**Cause.** A node cannot tell a new shard from one whose data it has lost. It knew only from having checked the file, and only in memory.

**Fix.** The check now leaves a file, `expects-N`. An empty replica marks itself if it finds that file, or if another shard of its node serves and knows that the new one has never had slots. It does so only once every peer is empty or freshly marked, so an old copy of the file cannot outvote a disk with data.

**Test.** `a_shard_opens_although_most_of_its_nodes_were_away_as_it_was_added` and the test after it, in `crates/waybill/tests/seats/growing.rs`.
