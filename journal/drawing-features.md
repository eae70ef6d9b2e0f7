# Every seed draws its features

**Decision.** A seed of the cluster simulator draws which features its clients and operators use, each with dice of its own. Flags only
force a feature, and any can be combined. A sweep counts the runs in which each one had an effect.

## The problem

Moves, scripts, sets, uploads, pub/sub and databases each came with a flag, and no default seed had any of them. The nightly job passed no
flag. Four of the flags excluded each other, scripts switched off the memory limit, and streams were not simulated at all. A review that
combined the flags by hand found failing seeds within 120 runs.

## How to draw

| Option | Verdict |
|---|---|
| Draw from the seed's own dice | Each new feature would give every old seed another cluster and other faults. |
| Each feature with a fixed chance | With nine features at a half, one seed in 57 has a single feature, and one in 512 has all. Bugs were found at both ends. |
| A mix first, then a roll for each feature | Chosen. One seed in eight has none, two have one, and the rest have a quarter, a half or nine tenths of them. |

A feature's roll comes from a stream that is keyed by its name, so adding or reordering features changes no other roll. The seed with one
feature takes the lowest roll, so a new feature takes over only its share of those. The eighteen seeds that were known to fail broke the
same promises after the change as before it.

Being drawn is not enough. A move can be drawn and never give a slot away, and a subscriber may get no message. So each feature says how to
tell that it had an effect, and CI fails if 40 default seeds miss one.

## What had to be built

**Streams.** The model keeps every version of a stream, since `XLEN` and `XREAD` show only a part of one. It believes the millisecond of a
new id and computes the rest, so it does not care which clock that came from.

**Large values.** Keeping megabytes in the history and the model was not tried: the model hashes a whole list at each write to it. A value
has a short name that gives its size, and is inflated only on the wire. It gets its name back only if every byte is right.

**A database beside cluster clients.** Cluster clients cannot select one, so they get tags of their own in database 0, and a key's name
tells the judge its database. One run therefore never has the same key in two databases.

## The judge with moves

It used to take each slot for a shard of its own whenever moves were on, and to let `MOVED` name any past owner. Any redirect excused a
refusal, and any *give* excused a withdrawn pop.

The promises speak of a command's shard, which the gateway finds in its own map. One option was to allow any owner of the last few
seconds. But the operator moves slots every second or so, and a fault can leave a map stale for any time, so that would have allowed nearly
everything. The simulator now records each gateway's map. The record is used only to tell which rule applies: what `MOVED` names must also
have been true, and with no fault true within the last 500 ms.

`waybill check` cannot look inside a node. It keeps one shard out of the moves instead, and judges the rules for shards on that one.

## What it found

In the system:

- **`WB.ONCE id EVAL ...` on a full shard** remembered `OOM` as the id's reply, and each repeat renewed the record. So the one error that
  invites a repeat could never be got past. This was found by reading, to see what the model should expect.
- **A script passed a write that had got `OOM`** and left a hole, because its grant dated from before the shard was full. Making every
  script count as growing would have stopped workers from draining a full shard. Only those that were told of room are refused.
- **A write passed a script that had got `OOM`**, if the shard had room again by then. The judge first excused this as the script's own error, but
  `OOM` means "not applied, send it again", so it is a hole. It seemed that everything behind a script would have to wait for its reply. But the gateway
  knows which scripts it has told that the shard is full, and only writes that their `OOM` would refuse wait for those. A shard with room pays nothing.
  Stalling the session in the shard instead would cost all of a node's workers a commit for each refused script, just when they must drain it.
- **A slot that had moved to a node was refused there** for as long as the connection got `MOVED` for any slot of its old shard. The
  stricter judge showed this in 4 seeds of 100.
- **One client's costly script let a new pop pass one that was waiting**, since it used up the envelope's time for waking. Waking now has
  a reserve of 1 ms. Serving the backlog first in the next envelope would not have helped a pop in the same one.
- **One large write under a move's brake** held its connection for 9 s, and the next write got `TRYAGAIN` with no fault. A write now costs at
  most 400 ms. Writers that outrun the copy all the same are stopped by the tighter brakes that follow.
- **A move's steps starved behind a full outbox.** Two moves through one gateway voided each other's warnings for ever, with the simulator's
  outbox of 30 bytes. Steps no longer need room there.
- **A valid script got `CROSSSLOT` just after a cluster had grown from one shard**, since its gateway had granted it every slot. If its keys
  are in one slot, the shard now confines it to that, as the gateway would have a moment later.
- **`KEYS` got `TRYAGAIN` while a shard was removed** (seed 21916). One of its parts waited for a replica of that shard. A removed shard's
  reads are now turned away, as after a move. [Seed 2173](one-owner.md) had the same cause.
- **A read in one shard missed an earlier write in another** (seed 1002742), with all clocks right. Both nodes of the cluster started cold at once, and one
  began 200 ms behind, since it heard the other that late. [Its vote now covers that delay](order-time-and-calendar.md#two-starts-at-once).

In the judge, each a documented limit that no workload had reached:

- A node stops reading behind a large write, so it takes later commands up late, and dates their arrival early.
- Waking can be put off behind large items. The model woke every pop at once. Replicas now list the pops that they wake, and the model checks
  each one's turn.
- `MOVED` names the home as of when the reply leaves. That can be the node itself.

A wrong guess: a pop that was answered 57 ms late looked like a cancel with a fresh deadline. The node had been short of memory, and had
taken the pop up late.

## Speed

A seed took about 2 s of CPU, of which 55% went on waiting for order time to follow the wall clocks' leaps at the end. That went with the
leaps. One seed took 78 s, because values of 300 KB went in fragments of 16 bytes. No write has more than about 500 now, as with the sizes that
ship. What is left has no single large part: the nodes' invariants, which are checked after every turn, take 16%.

## Still open

- No sweep of 20,000 seeds has passed yet. [known-bugs.md](known-bugs.md#how-often-default-seeds-fail) has the last sweeps.
- An `OOM` that the gateway cannot foresee does not cut its pipeline: that of a request which would pass the hard limit, of a `WB.ONCE` with no room
  for its reply, or of a script inside `MULTI`, whose other commands have run.
- The workload sends no read from within a script, and no `XREAD` of several streams.
