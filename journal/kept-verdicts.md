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
- The other shard was stopped during the restore, as when the two share their nodes, or ran release 0.2.

The first has no fix. The holder's clients have by then seen its keys without the write and may have changed them, while the decider's half was acknowledged. To tell the holder the old decision instead, the restored
shard would have to know which of the last envelopes had committed. That takes a majority of the disks that are set aside, and a shard is restored when it has none.

The second could be narrowed. The restored shard could copy the others' verdicts at its first start, before it serves. A replica that starts late would have to know that its copy is too late, or it would commit an intent
that the other shard has given up. That was not built: the shard decides about as many requests as it holds, so the undo would still name keys, and every restore would wait for one more thing.

A replica that has no such file, because its disk is empty, [waits for the peers that have one](bugs/empty-disk-tore-transactions-after-an-undo.md).
