# A disk from an abandoned move took a slot from its owner

**Fixed.** An independent check of old disks found it, on real processes.

**How it showed.** The cluster went back to before a move, and served. The taker then got its disk from after the move, and popped jobs came back.

**Cause.** The higher epoch always won.

**Fix.** An owner outbids a claim that its maker has since started without, if it has served the slot since.

**Cost.** To undo a rollback, all shards must stop first. A taker that goes forward alone sets its keys aside.

**Test.** `taker_alone_goes_forward_again` in `crates/sim/tests/cluster/dead_shards.rs`, which used to expect the loss.
