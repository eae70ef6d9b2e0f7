# `trust-disk` accepted a copy that was one start old

**The problem.** A node ignores `trust-disk` if a peer knows of a start that its disk lacks. The test of that passed with its seed, and failed with 50 of 100 other draws.
The copy's boot took the same number as the forgotten one. If its random nonce was the higher, the peer replaced the forgotten boot before it answered.

Reading the code showed a likelier way to the same end. An operator first starts the node, sees it wait, and only then runs `trust-disk`. That first start had already
taken a boot above all that the peers knew, so a copy of any age was accepted.

| Option | Result |
|---|---|
| Order the nonces by the wall clock | A restored machine's clock is the least reliable one, and the likelier way stays open |
| A trusted start first asks under a boot that ranks lowest | It needs nothing of the peers, but the likelier way stays open |
| Peers log the latest boot that sent a heartbeat, and a disk logs the boot of its last finished start | Chosen. No hello can erase that, and a start that crashed early raises no lasting doubt |

A peer also reports, from memory, a boot whose number was taken again. Release 0.2.1 skips the new fields, and a disk that it wrote last is judged by its highest boot.

A copy from the node's last run lacks no start, so no peer can notice it. That stays the operator's risk.

**Tests.** The last two of `crates/sim/tests/lost_writes.rs`.
