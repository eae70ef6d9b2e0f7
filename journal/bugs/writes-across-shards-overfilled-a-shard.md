# Writes across shards overfilled a shard

**Found by** an independent check of requests across shards.

**How it showed.** `SET tmp` and `RENAME tmp final` took a shard of 16 MiB to 250 MiB. `MSET` across shards went on filling a shard that refused every `SET`.

**Cause.** The gateway compared only the deciding shard with `max_memory`. A holder checked only its hard limit, and only for commands that add data in one shard, which `RENAME` does not.

**Fix.** A `Crossing` knows the shards to which it may add data. The gateway refuses it if one is full, and only those shards' holds ask for room.
A hold that finds no room in a shard that is evicting is asked for again.

**Cost.** `RENAME` into a full shard from another gets `OOM`.

**Test.** `a_full_shard_takes_nothing_from_another_and_can_be_emptied_into_it`.
