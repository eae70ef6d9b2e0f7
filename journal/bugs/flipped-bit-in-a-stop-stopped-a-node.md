# One flipped bit in `scripts` kept a node from starting

**Fixed.** It was left over from [the other small files](small-file-stopped-a-node.md).

**How it showed.** With a `stop_scripts` table in force, one wrong bit in the recorded stop made the node say that it had applied another table, at every start.

**Cause.** The stops had no checksum, since release 0.2.1 reads all that follows the first 80 bytes as stops.

**Fix.** The checksum is one more pair of words, with the highest call number. Release 0.2.1 takes that for a stop which it has yet to pass, and drops it.
If the file's end is within eight bits of what the cluster file's stops would give, the node writes it anew. Another list of stops has another checksum, and so is never that near.

Noticing the damage would not have been enough, since a file that begins anew needs `vouched = true`. A copy in a second file would go stale under 0.2.1.

**Cost.** 16 bytes, and one write at the first start after an upgrade. Wider damage still takes `vouched = true`, as the node can then show nothing.

**Test.** `no_flipped_bit_changes_the_stops_and_no_other_stop_passes_for_one` in `crates/node/src/script_witness/note.rs`.
