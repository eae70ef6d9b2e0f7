# Verdicts for a shard that is put back

**The problem.** A decider keeps a decision until the holder has answered its release. `restore --shard` sets the holder's files aside, and the restored shard answers in its place.
After `undo-restore` the holds are back and the decisions are gone: [22 of 24 pairs of accounts were torn](bugs/undone-restore-tore-transactions.md).

**The options.** Only the last was built. The others were rejected on paper.

| | Why not |
|---|---|
| The restored shard refuses a release from before its restore, so the decider keeps the decision | It needs a new level, so it helps no cluster before `upgrade --finish`. Nothing ends such a decision if the restore stays. Pledges would need a third answer, "unknown", which a waiting shard cannot act on |
| `undo-restore` writes the values into the folder | The replicas' logs have different tails, so they would compute different states |
| The replica sends the saved release as an errand, in place of its inquiry | That comes after it serves. A transaction that was waiting for the shard shares the hold first, is lent the old value, and its later version then beats the saved one. Reads see the old value too |
| `restore` sends the set-aside shard's own decisions to their holders | One disk cannot tell which of its last envelopes have committed |
| **The replica logs the saved verdicts itself, before it serves** | |

**How it works.** `restore` already asks the running shards for their claims at one order time. The answer now also has their open decisions, holds, pledges and intents.
While every replica of the shard is stopped, nobody can forget anything that concerns it. So each node saves the same verdicts, whatever its own log has, and need not read that log.
After the undo, a replica that may write waits for one envelope, so that it has applied its whole past. It then writes a batch of ordinary releases and rulings, and serves once none is left. Any level and release can apply those.

An intent commits only if the other shards had settled theirs. One that was still waiting there has since been told that this shard gave no pledge, so both abort.

**What it cannot mend.** `undo-restore` names these keys, and exits with 1:

- The set-aside shard was the decider, and its holder has since been told that there is no decision.
- The other shard was stopped during the restore on other nodes, or ran release 0.2.

The first has no fix. The holder's clients have by then seen its keys without the write and may have changed them, while the decider's half was acknowledged. To tell the holder the old decision instead, the restored
shard would have to know which of the last envelopes had committed. That takes a majority of the disks that are set aside, and a shard is restored when it has none.

**Shards that share their nodes** stop together, as the manual tells the operator, so the other could never be asked. Only the last of these was built.

| | Why not |
|---|---|
| The restored shard asks at its first start, before it serves | A replica that starts late cannot tell that its copy is too late, and would commit an intent that the other shard has given up. Every restore would wait for one more thing |
| `restore` reads the stopped shard's folder | The decisions that matter are in its last envelopes, and one disk cannot tell which of those have committed |
| **The stopped shard's replica makes the copy as it applies the mark of its next start** | |

A shard logs that mark before it serves anybody, so it has forgotten nothing by then. It is a place in the log, so a late replica makes the same copy, and nothing waits. `restore` leaves the shard's map in its folder, by which the replica knows the mark.
It makes no copy if it is sent a later state, or if the shard has heard of the restored one's start before its own. The undo then names the keys, as before.
`nor_does_it_if_the_two_shards_share_their_nodes` shows it. There the undo had exited with 1.

A replica that has no such file, because its disk is empty, [waits for the peers that have one](bugs/empty-disk-tore-transactions-after-an-undo.md).
