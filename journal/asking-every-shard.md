# A restarted shard asks every other shard, and its restart voids a move's steps

> **Partly replaced.** Shards that serve can now [speak for one that is silent](speaking-for-a-shard.md).

**Decision.** A shard whose replicas have all restarted serves only once every other shard has logged its map, and it has logged theirs. No timer ends
that wait. An operator can, by naming the shards to do without. A restart in the middle of a move is itself put in the map, and voids the steps that were made before it.
[docs/owners.md](../docs/internals/owners.md) has the rules.

## The problem

[The first design](one-owner.md) waited three seconds for all shards, and then made do with most. Its documentation listed four cases in which two shards served one slot,
and so could hand out a job twice. We had accepted them so that one dead shard could not keep the others from starting. That traded a right answer for time.

| The case | Now |
|---|---|
| Most shards go back together, and the one that has the slot is out of reach for over three seconds | They wait for it |
| `trust-disk` is run on an old disk. It excused every other shard, even those that were up | It excuses only those named in `--without-shard` |
| The giver goes back into a move, while *take* is on its way | That *take* is void |
| A shard goes back together with its cluster file | It waits for any shard that another one names. What is left is below |

Going through the rules again showed three more cases, which nobody had listed:

- A taker declines, goes back to before that, and then gets the late *take*. Or it goes forward to disks on which it had taken, while the giver's *take back* is on its way.
  Both are a step that outlives the disks on which it rested, so the third row's rule covers them.
- A shard that the cluster file lacked counted as having answered, even if it was the taker of a move that had not ended.
- `form` and `restore` can divide the slots differently after a resizing. If every shard had one or the other, no slot had an epoch, and two shards began to serve it at once.

## Why all, and not a quorum

A quorum works if fewer shards than that can have forgotten. Nothing bounds how many go back: one `undo-restore` for each node does it, and so does a storage system that
returns to its last snapshot. Take any rule that lets shard A serve without hearing from B. Let A give a slot to B, put every shard but B back, and cut B off. What A then
sees is the same as after a power cut with no move, in which the rule has it serve. So it must hear from B, for every B.

With all asked, the argument is about two shards at a time. An answer comes only once the question's map is logged, so the loser of a slot has stopped before the winner starts.
That made two things needless. A giver no longer announces each move to most shards, so a move goes on while the others are down. And the taker needs no special wait.
Excuses later [brought the announcement back](every-shard-logs-a-move.md), to all shards.

**The price** is that a shard which stays down holds up any other that restarts as a whole. With one region, that is every restart. A shard that was added to the file and never
started does the same, since the disks that would know it to be active may all have gone back. Seed 5002113 met that: the simulated operator kept reloading a file
that removed such a shard, which nodes refuse until they serve. It now restarts them with it, as the guide says.

## Steps that outlive their disks

| Option | Why not |
|---|---|
| Wait until every errand has run out | It is a timer, and rests on clocks |
| A restart abandons the move | Every power cut would throw a copy away |
| The taker declines every *give* from before the restart | It covers *take*, but not a *take back* in the giver's log |
| **Each step names the last restarts that its sender knew of** | One check covers every step, in both logs |

Only the last was built. A restart is put in the map only if the shard is in a move, so an ordinary start needs no further commit. Its mark is an order time, as epochs are.

A mover now begins afresh when it hears of a restart. With that, the test that takes out the dating of attempts no longer failed, so we removed the dating, and attempts are
counted again. That scene now shows the need for this rule.

## What no system could tell

Both cases below have since been [narrowed](bugs/16-two-owners.md) to a shard B that is out of reach. One that can be heard now stops the others.

**An excused shard.** With B excused and silent, a disk from before a move to B is the same as the right disk in a history without that move. The operator has said which it is,
at a risk that the command prints. Where the other shards' maps prove the disk old, by a move to B that it has forgotten, the excuse is not taken.

**The whole cluster goes back to before B was added, with its cluster files.** Every disk, file and message of those nodes is then what it would be after a power cut in a cluster
to which B was never added, and that cluster must come back by itself. B's nodes may dial in, but any stranger with a later file does so while a shard is being added, and no one
node may stop the others. This is not an old disk in a shard, of which one is tolerated. It is every disk and every file of the cluster, which makes a second cluster of the same name.
If even one shard in the old file has not gone back, it names B, because all must log B's first move.

## A seed that was the simulator's fault

Seed 4001144 ended with "invalid seal: it ends before an applied envelope". A shard had gone back, and its replicas were sealing the terms that they found open. They were then killed,
given their later disks, and started in the same instant. The simulator delivered their last heartbeats to the new processes, on whose disks those terms had gone further.

No TCP connection joins two processes that never ran at the same time, so the simulator now drops a shard's messages when it changes all its disks. Elsewhere it still delivers
them late, which is harsher than a network. Nor would a node have stopped: the message is an error of the peer's, which closes the link, and only the simulator panics on those.
It had a sibling that did stop one. If the replica's own vote completed the majority for such a seal, the error was taken for a broken invariant. That seal is now dropped too.

The panic also ended the sweep, since release builds abort. The profile `sweep` unwinds instead, and the seed fails with the panic's text.

## How it was tested

`crates/sim/tests/cluster/old_disks.rs` has a scene for each case, and `mutations.rs` shows two owners in it without its rule. When default seeds put several shards back,
another is now out of reach for up to five seconds. It used to be 300 ms, because the old rule could not bear more.
