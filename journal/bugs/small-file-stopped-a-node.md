# A damaged small file stopped a node at every start

**Fixed.** Found by an independent review of the code.

**How it showed.** A node that died while it gained a shard left an empty `first-level`, and never started again. Noise in `scripts` or `envelopes` did the same, by passing for stops that the cluster file lacked.

**Cause.** Each small file had its own code. Some were written in place, and none had a rule for damage.

**Fix.** Files with a message share `SmallFile`, whose reader must handle damage apart from absence. All are replaced by one function. The rules are in docs/reference/recovery.md.

Release 0.2.1 must still read three files that have no checksum, so those keep their form. `first-level` is dropped unless it has a level of this release, and `scripts` and `envelopes` unless each stop could be one.
One flipped bit within a real stop went unnoticed [until later](flipped-bit-in-a-stop-stopped-a-node.md).

**Cost.** None.

**Tests.** `a_node_serves_again_whichever_small_file_is_emptied_zeroed_or_filled_with_noise` in `crates/waybill/tests/disks/damage.rs`, and that of `crates/node/src/small_file.rs`.
