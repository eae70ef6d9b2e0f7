# Shards that serve speak for one that is silent

**Decision.** A move goes on without a few silent shards, and a restarted or restored shard serves without one if enough others are serving. After a power cut nobody is, and one `waybill excuse` starts them all.
[docs/internals/owners.md](../docs/internals/owners.md#while-a-shard-is-down) has the rules.

## The problem

With four shards, and shard 0 without a majority, `rebalance` was refused, `restore --shard 2` was refused, and shard 2 never served again after a restart with sound disks.
An excuse took a stop, a command and a start in every waiting shard. In a cluster of one region every restart is that of a whole shard, so one dead machine held up all that restarted.

We had [rejected a quorum](asking-every-shard.md#why-all-and-not-a-quorum), since nothing bounds how many shards go back in time. But a shard that goes back must restart, and ask, before it serves.
So a quorum of shards that *serve* works, by induction on their starts.

## What the plain rule missed

The plain rule was: most shards log that a move has begun, and half of all shards, if they serve, speak for a silent one unless they show an unfinished move with it.
Each row is a way to two owners under it, found by reasoning. Those with a rule's name have a scene that fails without that rule.

| Case | Cure |
|---|---|
| A shard logs the move, goes back, and starts on the word of shards that have not been told yet. The giver still counts it | `NewsIsConfirmedTwice`. Two rounds alone would not do, since each question teaches the move again. The same process must answer both |
| The whole cluster goes back to before a move. The taker alone then goes forward, by `undo-restore`, while the giver runs out of reach. No shard shows any move | `RestartedShardMustAnswer`. Every start is in the map, and disks know when they last served |
| A giver cancels unheard, goes back, gives after all, and returns to the disks that cancelled. Its own map says that the move has ended | `MovingShardHearsAll`, which counts a restart on any disks |
| Shards that went back are wrongly started on an excuse, and then move the excused shard's slot, which outbids it for good | `DoubtfulMoveNeedsAll` |
| Only the silent shard has heard a cancellation from lost disks, and brings it in the middle of the hand-over | The same rule, for a move whose giver has restarted in it. No scene has this case |
| Added shards that have missed a move make up the number of those that speak | The same rule, for a first move, and only shards that have had slots speak. No scene has the harm |
| Only the silent shard has heard that a shard was closed, which has since gone back and is taking slots | Nobody speaks to a drained shard. No scene has this case |

## Wrong guesses

We tried three simpler tests for "these disks are from another past" on paper. Each could be *laundered*: the shard logs what it hears while it waits, and its next start then looks clean.

- Others must name the shard as the owner of its slots. They do, as soon as it has asked them once.
- The shard must know every restart that the others know. It does, at its second start.
- Its last move must be marked as known to all. That mark comes from other disks just as well.

Hence the one time that is kept outside the map, and that rises only while the shard serves.

The first build began to serve in the very turn in which the last answer came. With nothing left to log, its applied time could still be before the moment at which the loser had stopped, and the judge saw two owners.
It now applies its log up to the present first, as a replica does that a peer has cleared.

## Three shards

With three, either moves or starts can do without one shard, but not both. "Most log a move" would choose moves. It would also bring back [bug 16](bugs/16-two-owners.md), in which one old shard and one wrong excuse are enough.
So a move always needs a third shard, and then one serving shard is enough for a start, which is what keeps healthy slots in service.

## What it costs

A start has two more small commits, and a move one more round of questions. A wrong excuse is a little more dangerous: it gives two owners if every shard in reach has gone back *or has missed the move*.
With only the giver gone back, that takes an excuse for at least two shards.

## The rest of the class

We tried other commands on real processes, with shard 0 down, through a node that had run on and one that had just started with an empty disk.
Tracking, notifications, `CONFIG SET`, `PUBSUB`, `/ready`, `status` and `history` worked. Three more things were mended:

- A `MULTI` of only `PUBLISH` went to shard 0.
- When a shard came back from a restart, every subscriber of the cluster got nothing for 10 s, and was then disconnected. The shard now says at once that the messages are gone.
- A region's clock stayed unproved after nodes were added, until every old node had been heard. It now waits only until the rest are no majority of the old list.

`RANDOMKEY`, `KEYS`, `SCAN`, `DBSIZE`, `MEMORY STATS`, `import` and `upgrade` still need every shard, since each speaks of all keys or all shards.
