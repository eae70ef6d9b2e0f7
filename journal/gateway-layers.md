# The gateway in layers

**The gateway is layers that call only downward, and a command's life is one enum.** This stands, and [the layers are now folders](#folders-and-a-view).
The rule that a write must leave within 700 ms was replaced by [waiting-writes.md](waiting-writes.md).

## The problem

Reviewers could not pick the gateway up. Its files were short, but nearly all of them were `impl Client` or `impl Context`, so
any line could change any field. A command's state was spread over several flags and queues, its modules imported each other in a
cycle, and testing a transition took a replica.

## What we built

| Layer | Knows | Does not know |
|---|---|---|
| `connection`, `commands` | bytes, logins, `MULTI` | shards |
| `plan` | which slots a command needs | which shard owns them |
| `pipeline` | the order of one connection's commands | sockets, links |
| `shards` | sessions, links, failover | commands, connections |

The lowest layer takes a `Ticket` with each request and hands it back with the result, so it never calls up. The one place where it
used to is a resend, which needs the ops from the pipelines. It now returns the tickets, and its caller fetches the ops.

`pipeline/command.rs` has every transition of `Stage`. The golden scripts in `crates/gateway/tests/scripts` play the replicas by hand.

A plan names slots, and the slot map is consulted when it is sent. Redirects for cluster clients were the first use of that.

## It did not get shorter

The aim was a fifth less than the 14,834 lines that `gateway` and `node` had. After the redesign the two, with the new `host`, were
about as long as before. `gateway` itself grew by a sixth, though it lost features: private state costs accessors, and each type has
a sentence that says what it is for. `node` lost the grid and its copy of the glue, but gained foundings and the clock's links.

## Answering within 1.5 s

Jedis's cluster client sends a command again after 2 s, so the bound on a write's answer fell from 2.5 s to 1.5.

A write that gets `UNKNOWN` must not take effect after its client's next write. So a copy of a batch is valid for 700 ms, and none is
sent later than 700 ms before the deadline. That had a price: a write that had waited 700 ms behind its own pipeline was
refused unsent. It broke "no errors" in 5 of 4,000 seeds (100325 is one), all of them rolling restarts.

`ee1cae7` sent such a write in a copy that was valid for only 400 ms. That cured those five, though one of 1,000 fresh rolling seeds still failed.
We took it out again, because two scripted fault tests demand the refusal at 0.8 s, and their replacements need an independent check first.

A bulk load hit the same limit, because a deadline runs from when a command is parsed, and the gateway parsed 32 MiB ahead.

| | Result |
|---|---|
| Stop parsing at 2 MiB unsent | A 6 MB pipeline in an outage got a fresh deadline for each 2 MiB, and its last write was answered after 1.9 s. One stormy seed in 500 caught it. |
| **The same, but only while a working shard's window is full** | A bulk load is slowed and not refused, and an outage is answered in one go. |

## What we meant to remove, and kept

Rounds ask far shards first and near ones afterwards. We planned to ask all at once. But a reservation holds up its shard's writes
for as long as it lasts, and the near shards would then be held for a trip to another region.

## Folders and a view

Thirty files had come to lie beside the layers, and `Pipeline` changed `Shards` in over twenty methods. The layers are now `front`, `node`, `pipeline`, `delivery` and `shards`.

**A pipeline gets a read-only view, and returns orders.** It needs the names of its reads and ops at once, to chain them and to give them up. We weighed handing those back after sending, which splits every
send in two, and chose to let the view foretell them. The shards assert that an op gets its name. A view does not show the room that its own writes take, so each command gets a new one.
Only the admission of a fragment is a question with an effect, and the front asks it.

**A read waits for its witness in the pipeline alone.** It also used to wait ahead of the pipeline, with a timer of 20 ms, so as to keep the local route. Now the front takes a lone read out again once it is
vouched for, and parses nothing behind it meanwhile. That wait counts towards the time of the commands behind, so it needs no timer. Waiting only ahead of the pipeline would not do: with a far witness, a connection would get 64 KiB for each round trip.

**There is one `Front`.** It has the connections and their scheduler, and `Node` has all that they share. Several fronts would need the lines for each shard and the rounds to span them, and
each command still takes `&mut Node`. No node runs a second one, so the simulator draws none.
