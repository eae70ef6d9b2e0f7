# Every subcommand connects in one way, and says "none" only for all slots

**Decision.** `redis_client::connect` turns off the user's hold and stale reads. `LoginArgs::locate` gets the present layout at the HTTP ports, or else at the client ports.
A subcommand that searches all shards checks that the answers own every slot.

## The problem

Independent tests found seven wrong answers with three causes: a user's settings that suit a queue library, an old cluster file, and a silence that passed for "nothing there".
Each subcommand had its own loop over the nodes, and its own idea of when it had heard enough.

## The options

| For the layout | |
|---|---|
| Fail if no HTTP port answers | The manual's firewall table does not open those ports to an operator's host, so documented use would stop working. |
| `WB.ASK`, which exists | It needs an admin, and any role may run `history` and `unclaimed`. |
| `CLUSTER SHARDS` | It has neither the spares nor the seats, and no shard without slots. |
| **`WB.NEWS`, with what `/news` has** | Chosen. It is asked only if fewer than two regions have answered over HTTP, so the usual run pays nothing. |

News can still be old, and release 0.2.1 lacks the command. So the layout is never the proof. Each shard's answer names the slots that it owns, and only answers that
own all of them can say that nothing is there. `drain` asks the machine itself.

| For the lists of `unclaimed` | |
|---|---|
| `WB.UNCLAIMED`, then `WB.LEDGER` for each shard, then a search for lists past the first thousand | This was the old way. It had to guess from the number of silent shards whether its own node was cut off, and gave up if most were down or any slot had no owner. |
| **Only the search** | Chosen. It has pages, says whether its replica is current, and names its slots. `history` and `lost` choose their node in the same way. |

## What it costs

Each connection takes one more round trip. `unclaimed` now needs the links between nodes that a search takes, and shares the limit of four searches for each replica.
