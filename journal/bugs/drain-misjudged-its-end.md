# `drain` and `replace` hung, or reported a false success

**Fixed.** An independent check of the operator's tools found two cases, and the audit of 0.2 the third.

**How it showed.** There were three cases.

- The spare died, and the drained node got its seat back. `drain` said that it could be switched off.
- The spare could not reach the node. `drain` said "is copying" for ever.
- Two disks were lost under `nearest`. `replace --accept-risk` had not returned after seven minutes.

**Cause.** Any settled holder of a later generation passed for the successor. Only the spare told the holder to step aside. And a copy or a start could take any time, though neither said whether it was getting anywhere.

**Fix.** The command fails if the node has its seat again. A spare says when its copies are whole, and the command then tells the holder too. A successor says when it hears too few peers, and gets 30 s for that.

**Test.** `a_drain_fails_if_the_node_gets_its_seat_back`, `a_node_that_its_spare_cannot_reach_can_be_drained` and `a_replacement_that_lacks_peers_ends_and_says_so`, in `crates/waybill/tests/seats/vacating.rs`.
