# `apply` stuck to a node that had been cut off

**Fixed.** The test `shards_come_and_go_and_a_file_that_is_out_of_date_adds_none` found it, on an overloaded machine.

**How it showed.** One region was cut off, and `apply` exited with 1: "shard 0 does not log the change". Nothing was changed.

**Cause.** A subcommand speaks through the first node that says it is ready, or else through the file's first. It left that node only if the connection failed, and a node that is cut off still answers.

**Fix.** If most holders are silent through one node, the relay asks them through each other region in turn. A claim that gets `TRYAGAIN` or `UNKNOWN` is repeated through the next node. Both requests were safe to repeat already.

**Cost.** While most holders really are silent, each round of questions takes up to 2 s more for each region.

**Test.** `an_apply_that_begins_at_a_node_which_is_cut_off_goes_on_through_another` in `crates/waybill/tests/seats/applying.rs`.
