# What a first operator ran into

**Decision.** A ban is also the way to give up a dead machine. Steps that change the cluster file use `apply` wherever they can. The manual says in place that a host's own file goes out of date.

## The method

An independent check read the README and the six pages for operators before any code, knowing only Redis. It then followed them on real processes, from `waybill init`, with TLS, passwords and
a cluster file for each host. Most runs had a job queue that checked every answer, through redis-py's plain and cluster clients. No job was lost or repeated.
The tests had missed most of what follows, since all nodes of a local cluster share one file, which is never out of date.

## What it had to read twice

| | |
|---|---|
| Words that were not explained | seat, edition, generation, level, reload, bury, "logs the change", "forgotten" slots, "stand in", "the load" |
| Missing steps | keeping the applied file; copying it to hosts before an edit or a restore there; a spare's backup credentials; checking a new archive; what to do with a dead machine; `--user` in three commands |

## What went wrong

| Seen | Done |
|---|---|
| With every disk lost after `add-shards`, hosts restored by their own files, some for two shards and some for three. Nothing served until all had the latest. Applied users and `[backup]` go the same way | `restore` prints the revision and shards that it went by, and the manual has the step. It cannot refuse, since a new cluster may have any shards |
| Two edits through different shards both succeeded | [Fixed](applying-a-file.md#two-edits-of-one-revision) |
| `add-shards` put data in `/var/lib/waybill`, whatever `init --data` had said | It follows the other nodes |
| It took a spare's name for a host, and a node's name for the seat of that name | A name means the machine |
| `remove-shards` said that a spare would stop, which ran on. It did not name the replaced node that stopped | It names each rightly |
| `apply` gave a running spare another address, at which nobody could reach it | Refused, as for a holder |
| A first `apply` asked the nodes of the edit, and so missed answers from nodes that did not yet exist | It asks those in force |
| A banned node that had joined could not be named to `replace` (found by reading) | Fixed |
| A dead machine stayed in `waybill nodes` for ever | A ban takes it off. A `forget` command would have needed more news, and left the key valid |
| A misspelt ban passed in silence; `waybill config > cluster.toml` gave "missing field"; a token in several lines was refused; `status` listed hundreds of slots | Clear messages, and the token is taken |
| `bench` and `check record` left out spares that had taken seats | They use those whose client ports are open |

Folders of release 0.1 took spares by `apply`, and changed hands. `recover`, `excuse`, `backup`, `restore-keys`, `history` and `rebalance` worked after seats had changed hands.

## What remains

- A spare has no client port, so a node that is replaced while it is down shows no `INFO` afterwards. With `replace_after = "5s"`, one that was back in 7.5 s kept its seat, and one at 9 s did not.
- `apply` accepts an archive that cannot be written, and a `max_memory` of 2 bytes.
- `waybill local resize` does not give its file to a spare that has joined with a token. `status` then names that node.
- A misspelt ban gets no warning in a cluster's very first `apply`.
