# How a process changes between spare and holder

**Decision.** A spare becomes a holder within one run of its program, and keeps its copies in memory. A holder becomes a spare by running its program anew.
Links go by seats, and certificates by machines. The code is in `crates/node/src/seats/`.

## The problem

A node was built around one table of the cluster file. Its name was at once its lane, its certificate, its folder's owner and its line in every report.
Its threads, sockets and state are never freed, since they lasted as long as the process. A spare has no table of that kind, and may have several seats in its life.

## The options

| Step | Option | Result |
|---|---|---|
| Holder to spare | Exit, and let the supervisor start it | `waybill local` has none, and exit 3 tells systemd not to |
| | Stop every thread and free the state | About twenty kinds of thread would each need an end, and one that is missed still answers for a lost seat. Not built |
| | **`exec`** | Closes every socket and frees all memory at once. The watcher sends the last word, as after a crash |
| Spare to holder | Write the copy as a checkpoint, and `exec` | A checkpoint without a boot is a new kind of disk, which every rule about starts would have to allow for. Not built |
| | **Hand the copy to the first fetch** | The start is that of an empty disk, and its fetch resumes as an interrupted one does |
| A spare's client port | Answer with an error | A balancer without health checks would send clients there. Not built |
| | **Closed** | Clients go elsewhere, as they do while a node reads its disk |

Hellos still name seats, with the machine's name beside them if it differs. So a cluster without spares says what it did before, and its folders have the same identity.
A peer refuses a successor until the news has reached it, and the successor therefore tells its peers first.

## Figures

These are single runs of `waybill local up --shards 4 --spares 2`, with `replace_after = "5s"`, on a machine that was busy with builds.
Sixteen clients pushed and popped through four other nodes, and checked every answer.

| Scene | Until `waybill nodes` says `holding` | Failed commands | Longest command |
|---|---|---|---|
| A node is killed, with little data | 10.7 s | 0 | 0.26 s |
| The same with 150 MB in its shard | 22.2 s | 0 | 0.27 s |
| The same with little data, and the first spare is paused as it copies | 15.8 s | 0 | 0.55 s |
| A drain, with little data | 7.2 s | 0 | 0.25 s |
| A drain with 150 MB | 18.6 s | 0 | 0.24 s |

In the last, the spare copied 152 MB in 11.1 s while the holder still served, and then 67 KB as the holder. So copying first spared the shard 11 s without a replica.

Four runs of three minutes then struck one shard's nodes with random kills, pauses, cuts and drains, up to three at once, under `replace_after = "1s"`.
Its seats changed hands 60 times, and none of 32,000 jobs was lost or repeated. In one run the shard took no writes for 43 s: a peer died as a successor was appointed, whose bid then waited for that peer.

## Wrong guesses

- A node that had retired always ran anew, to ask who had its seat. But after a replacement by hand its file may describe the new machine, and it then began as that one.
  It now runs anew only if it would be the same node, or knows of an appointed successor.
- That choice read the news twice. Under random kills, pauses and drains, the successor's name once arrived in between, and the node exited with status 3.
- Spares called other regions only about seats that were due for replacement. With one node in a region and `replace_after = "never"`, nobody could then pass on an operator's order.
- We expected news to make `links/dismissals.rs` needless. But a machine that is put in by hand has its predecessor's name, so news of it would tell the old one that it holds the later generation.
  Admitting the old machine's links, so that it hears of the later boot, would displace its successor's. The 25 lines stay.

## What remains

- A holder whose folder is lost while every other node is down takes itself for a spare, or for the first holder, until one answers. `restore` then passes it over, and it copies its peers later.
- A watcher keeps its link to a former holder that is paused. That costs a seal's time if its own node crashes meanwhile.
