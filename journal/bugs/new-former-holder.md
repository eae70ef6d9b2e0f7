# A job was popped twice after a machine that was only cut off had been replaced

**Fixed.**

**How it showed.** With four regions, two were cut off, and one of their machines was replaced. A third node then lost its disk, and started beside the two that were cut off. Both sides took writes.
Separately, a replaced machine that was installed afresh with its old cluster file retired its successor.

**Cause.** A new machine started with two peers, so one lost disk left a majority that had never heard of it. And boots were ranked by number alone.

**Fix.** A new machine needs a majority without itself, and boots rank by generation first. [former-holders.md](../former-holders.md) has the options, the cost and the cases that remain.

**Test.** `crates/sim/tests/former_holders.rs`, whose scenes `mutations.rs` plays without each rule, and a fifth of the default ordering seeds.
`a_new_machine_says_which_peer_it_waits_for_and_an_operator_can_end_the_wait`, in `crates/waybill/tests/deploying.rs`, has real processes.
