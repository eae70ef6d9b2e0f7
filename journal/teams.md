# Finding and capping a noisy team

**Decision.** A replica tells the work of each op with its reply, and the gateway adds it up by user, command and key. A user with a share prepays at its gateway, and every
replica tells the gateways what it owes through all of them. Its next command waits unparsed. A database has a cap, at which gateways refuse, and a hard limit in the log.
[docs/teams.md](../docs/reference/teams.md) has the rules.

## The problem

A user that was confined to other databases filled the memory, and every write of the job queue got `OOM`. Its scripts took those writes from 154 to 595 ms, while `status` blamed a key that had many cheap commands.

## What is counted

Work is the meter that already bounds a request, plus 0.6 µs for each op and 4 ns for each byte. A clock would be truer, but costs two readings for each op, and the simulator has none.
The figure for bytes comes from `SET`s of 100 KB, which took 2.5 to 4 ns of CPU for each byte on one node. None of this is replicated state, so it needs no level, and a replica of an older release simply tells no work.

The counting adds at most 1.8% to the instructions of the `hot_path` example, and 1.8% and 2.4% to those of `cost` for a pop and a `GET`. That is by callgrind in the dev profile,
against a base that also lacked a few other commits.

## Where a user is slowed

| Option | |
|---|---|
| In the replica, by putting ops off | They have been logged and sent to every region by then, and putting off is a rule of the log. |
| At dispatch, like the window | The command has been parsed and holds memory. One that crosses slots may hold keys while it waits. |
| **Before the command joins its pipeline** | Chosen. Nothing is held for it, the client feels backpressure, and a cluster with no share runs as before. |

## One share through many gateways

| Option | |
|---|---|
| Each gateway grants the whole share | A user with connections to 20 nodes gets 20 shares. |
| Each grants a fixed part | A user at one node gets a twentieth. |
| Gateways exchange their counts | A new message from all to all, which [must not follow the load](starting-a-large-cluster.md). |
| **Replicas count, and tell with their replies** | Chosen. Each applies every write already. With the debt it says what part of the recent work was this gateway's. |

Work is known only a commit late, and a pipeline can send thousands of scripts in that time. So a command prepays what the last of its kind has cost, and a script of unknown cost goes alone.

In the simulator, with nodes of finite speed, a flood of scripts took 52% of a shard, and a neighbour's write went from 123 to 267 ms. With a share of 5% it went to 130 ms.

## Why a cap has a hard limit

Gateways hear of a full database a commit late, and one `SETRANGE` adds megabytes. A cap at the gateways alone would let a pipeline fill the whole shard in that time. So from level 4 each envelope carries its
author's limits, as it carries the shard's, and an op that would add to a database above its limit is void. Such a database holds up no other, unlike a full shard.
Each capped database has its own candidates for eviction, so that its cache keys go and no other's.

## Wrong guesses

- **That a flood of scripts is a flood of writes.** A script that changes nothing is tried as a read, at its own region's replica. The user then got its share at each replica, 11% in all. That is fair, since no replica gives more, and the manual says so.
- **That a share of 100% refuses nothing.** In seed 5 of `--teams`, requests of 70 ms put the user briefly in debt. A gateway then kept to its twelfth of the share, and refused commands for 0.8 s
  although the user owed only 0.1 s. The parts keep gateways from opening all at once, so they stay, and calm seeds with long requests get no share.

## What is left

- A share does not shorten one request, and the first command through each gateway runs before its cost is known.
- A [bundle](bundles.md) has one answer, so its work counts for its first command.
- A share does not cover a node's parsing, connections or messages.
