# A full ledger took more memory than the manual allows

**Found by** an independent test of the limits.

**How it showed.** With `max_memory = "1 GiB"` and no data, a ledger of 2.29 million short jobs took its node to between 2,220 and 2,780 MiB. The rule allows 2,058.

**Cause.** An entry counts as 256 bytes and took nearly 1,000. Its 220 bytes lay in the half-full nodes of a tree, a second tree repeated its key and id, and it had its own copies of the key and the node's name.
Each checkpoint and digest then cloned every entry before encoding it.

**Fix.** The tree holds a pointer to each entry, which snapshots and the saved form share. Neighbours share their key and node. The second tree is gone. The same run takes 1,306 MiB, where it took 2,246 that day. The stored bytes are the same.

**Cost.** One more allocation for each entry, and one fewer tree to change. A status passes over a key's `unseen` entries to find its first other one. Only a shard that ran level 1 has those.

**Test.** `ledger::tests::entries_share_their_names_and_are_saved_without_a_copy`.

**A suspicion that was wrong.** A leased job on its second try is in one more index, for which its weight has nothing. Two million such jobs counted as 420 MiB and took 472, against 397 and 439 on their first try. That is well within twice the data.
