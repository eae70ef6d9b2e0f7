# One outside checker, and one way to measure

`waybill check` now judges all that the Go audit judged and injects its faults, and commit `4830aaae` took the audit away. The measuring scripts have become
scenarios of `waybill measure`.

## The problem

The [audit](audit.md) was worth having because it shared nothing with the server. But it was then edited alongside the server, so that faded, while each change
of the contract had to be made in three judges. It also never met moves, power loss or monotonic clocks, which only `check` injects. So `SCAN`, expiry, holds
and strict pipelines had never been judged on real processes under those faults.

The scripts were 1,170 lines of Python and shell that no test or compiler saw. They read the lab's private files with `sed` and regular expressions, and each
had its own way to take options, so most could not run over lossy links.

## What `check` lacked

A review had named `SCAN`, `FLUSHALL` and the ambushes. Going through the audit's 25 checks and 64 planted histories showed more:

- **Rules:** the time of an expiry; `WB.HOLD`; strict pipelines; a first reply that invites a resend; a write in doubt that follows a later one of its connection;
  a blocking pop that ends early, or acts after it has ended; the ledger during the run, `WB.REQUEUE` and `WB.DROP`; commands such as `SETNX` and `RPOP`.
- **Clients:** pipelines that arrive in pieces, or hold transactions and `WB.ONCE`; RESP3; visitors that keep arriving in an outage.
- **Faults:** a line of regions, a long cut, a cut that moves on, two replicas or a third of a region at once, a stopped region, and all of a shard's disks rolled back.

## Options

| Option | |
|---|---|
| Translate the audit's judges as they are | A second graph and a second queue judge, for about 2,000 lines. |
| Teach the main history every new command | Its judges rely on keys that only grow. `FLUSHALL`, `GETDEL` or a requeue breaks that for every rule. |
| **Stories** | A few commands on keys of their own, recorded as one entry and judged by one short function. Chosen for all that needs such keys. |

The rules about pipelines and holds need no new keys, so they went into the main history, where they meet every client. The search for a small key's order is 25 lines, since a story has
about 30 commands.

The audit's ambushes waited for other faults to cause a seal or a catch-up. These cause their own, so they also work alone and on a tour.

## Can they fail?

Each new rule has a planted history. These were tried on real processes, once each. The other five ambushes have sprung, but no bug was planted for them.

| Planted in the server | Run | Broken |
|---|---|---|
| A `SCAN` cursor skips an entry | `--calm`, 5 s | `scan` |
| One shard ignores `FLUSHALL` | `--calm --flush`, 6 s | `flush` |
| A checkpoint deletes the old packs as it begins its first new one | `--faults at-checkpoint --seed 5 --shards 1`, a log of 4 MiB, 35 s | `recovery`, 7 times in 14 faults. With `--faults kill` it passed, and so did the sound server under the ambush. |
| Nothing, but all of a shard's disks go back in time | `--faults roll-back`, 6 s | 12 verdicts, `ledger` and `expiry` among them |

## What is different

- **No stock client.** `check` has its own, which re-sends nothing. go-redis still runs under faults in `scripts/examples`.
- **A `WB.ONCE` inside a pipeline is not repeated**, and one that is repeated is sent alone. The judge merges the attempts into one operation, which then has no one place in a pipeline.
- **A minority is judged only under cuts.** The audit also counted regions that were killed or paused. Here another fault may start or resume them meanwhile.
- **A scan of every master may repeat a key while a fault is in force**, because its walks are made one after another and a neighbour may take over in between. It may never miss one.
- The order in which parked workers are served is no longer measured on real processes. The audit did not judge it; the cluster simulator does.

The new rules condemned the sound twins of two older planted histories, rightly: a `BLPOP` of 1 s that gave nil after 7 ms, and a write behind a first `TRYAGAIN`.

Its first long outage showed two more things. A held write that cannot be sent is refused 0.4 s before its hold ends, by design, which no document had said: the audit's holds of 90 s never ran out.
And the outage was the lab's own. It kept its folder locked while a node stopped, the node waited for its strict pipeline, and that waited for a heal which needed the lock.

## The scenarios

We expected them to be shorter than the scripts, and were wrong: they take 2,290 lines, the new `lossy` included. What they gain is one set of options for the links and the
build, one way to clean up, and the lab's own types in place of patterns. `scripts/measure local` prints what it did. `compare` and `checkpoints` take options in place of
environment variables, and `--program` has replaced `--waybill`, because records of different builds cannot be merged. The fleet's machines now pass their results through a second Redis rather than
Python's web server. It has been tried on four loopback addresses, with and without TLS, but not yet on separate machines.
