# Naming a founding without a coordinator, and sessions that outlive one

**Decision.** `form` and `restore` put a random token on each disk. A founding is named by the tokens of the disks
that first met, and replicas ignore everything that comes from another. A shard that has gone back in time restarts
its gateways' sessions. A retirement is undone by raising the node's `generation`, and `trust-disk` lets one start
do with a bare majority.

## The problem

An independent review reproduced three failures on real processes. No simulator had ever restored a backup.

| What was done | What happened |
|---|---|
| Three nodes were restored or formed again, and the fourth came back with its old disk | 30 of 30 acknowledged keys were lost |
| One node was restored, or given another shard's folder | The three healthy replicas retired for good |
| A shard was recovered while a gateway kept running | 40 of 200 jobs that were pushed afterwards vanished |

[The first design](backup-and-recovery.md) made a restore leap its terms and boots ahead, so that the higher numbers
would win. That was the wrong question. Higher numbers cannot say which disk the operator meant: they made one restored
disk beat three healthy ones, and a disk from a later backup beat a restore of an earlier one.

## How a founding gets a name

The commands run on each machine separately, and some machines may be out of reach.

| Option | Why not |
|---|---|
| The backup's time, or the cluster's name | The same backup can be restored twice, and the same cluster formed twice |
| The operator passes one new id to every command | Using yesterday's id again is exactly the kind of mistake to be survived |
| The time at which the command ran | It would make safety depend on wall clocks |
| The token of lane 0 | Lane 0 may be the machine that is out of reach |
| Consensus on one id | Paxos prefers an accepted value, and the stray disk has one |
| **A list of the founders' tokens, compared for conflict** | Chosen |

Only the last was built. It needs no agreement: `[a b c -]` and `[- b c d]` are the same founding, and a second run of
the command changes a token that both have. It costs one list of tokens in each message, and one more round trip when an
empty disk starts. The leap of the boots is gone.

A stray disk does not heal itself by copying its peers. It may be the only copy of something, and an operator who restores
the nodes one at a time would see each restore undone in silence. Its node exits instead, and nothing is written.

## Sessions

A gateway numbers the replies that it has had. The restored shard numbered its new replies from where the backup stood, so
the gateway dropped them as repeats, and then confirmed their delivery.

Dropping all sessions at a restore would have needed no change in the gateway. But a write that was in flight, and is in the
recovered state, would be sent again and applied twice, and a blocked pop would wait for ever. So a session keeps the number of
its next batch, and its gateway is told. The shard also notices by itself when a gateway has had more replies than it sent. That
covers a second `form`, and disks that are put back after a restore.

## What else one node could do

Looking for siblings found two more. A node whose cluster file gave its peers a higher `generation` told each of them to retire,
and they did. A node now needs to hear that from two regions. And a second `restore --replace` deleted the files that the first
had set aside. Each is now kept.

No command was added to undo a retirement. A retired disk at a new address already claimed its lane like any replacement, and the
`generation` is part of the address.

## What the simulators found

Both simulators now have an operator. The first version of this design failed in five ways, the first two in older tests:

- A late founder that joined as an empty disk fought its own replacement for the lane without end. It now counts as the lane's first machine.
- Requiring a majority of marked disks left two founders and an empty replacement waiting for ever. Half are enough.
- With three replicas, one stray disk and one late message from a disk that had been emptied retired a sound replica.
- With two, one late message drew an empty disk into a dead founding. For this and the last, claims must now be confirmed.
- Clients of a restarted session were made to wait out a lease that no longer existed, and dragged the shard's clock ahead.

Three other failures were the simulated operator going beyond what the protocol promises, and it no longer does so. These limits remain:

- A marked disk that has never started, on a machine that has replaced another, retires itself. Emptying it is the cure.
- Of two machines whose claims to a lane overlap, either may keep it. Raising the `generation` again is the cure.
- A late message can make a replica start over. With three replicas and a stray disk, writes then stop until the stray is emptied.

## Results

| Run | Result |
|---|---|
| `waybill-sim order --operator --seeds 30000` | No violation in 1.1 million commits |
| `waybill-sim foundings --seeds 2000` | No violation in 221,192 jobs delivered |
| Without `founding-identity`, four replicas | The first seed fails, for each of `form`, `restore`, `recover`, a restore on one node, and a wrong folder |
| Without session restarts | An acknowledged job vanishes within the first 19 seeds, for each of `form`, `restore`, `recover`, and disks put back |
| The three failures above, on real processes | 30 of 30 keys are kept, the healthy replicas take writes, and 0 of 200 jobs vanish |

## A judge that forgot too much

When the operator puts the old disks back, the simulator's judge ignored every reply from before that. In seed 68 a job was delivered just before the
shard stopped, and its push was acknowledged only after the disks had come back, so the judge saw an acknowledged job that nobody had. It now
ignores only the replies of the abandoned founding, and holds the shard to all that it answered before. 2,000 seeds pass.
