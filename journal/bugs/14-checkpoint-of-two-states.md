# 14. A checkpoint could mix two states

**Fixed.**

**How it showed.** It was found by reading, and then shown on the simulated disk. The disk filled just after the manifest of a peer's state had been renamed into place. After the next checkpoint,
the disk held the peer's contents for some slots, and the replica's own for the rest.

**Cause.** A commit ends by removing what it has replaced, and that can fail for lack of room. The caller took any such error to mean that the previous checkpoint stood.
So it went on with its own state, and next saved only the slots that had changed.

**Fix.** Once the manifest stands, a full disk no longer fails the commit. The next checkpoint or start removes what was left. Any other error still stops the node.

**Cost.** None.

**Test.** `a_full_disk_at_any_step_of_saving_a_peers_state_never_mixes_it_with_our_own` in `crates/replica/tests/snapshots.rs`.

**Checked.** An independent check followed every error of a commit. One between the rename and its sync never passes for a full disk, so no other step leaves the caller wrong about which checkpoint stands.
