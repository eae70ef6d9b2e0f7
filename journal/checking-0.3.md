# An independent check before release 0.3

A recorder and a checker that share no code with Waybill ran the whole job on real processes under faults. They used a release build from before this release's last fixes.
**No acknowledged write was lost, no job was booked twice, and every record had a serial order.** One small wrong answer was found by reading, and then shown on real processes.

## How

Every string and hash is a log of the ids of the requests that wrote it. So its last value gives their order, and shows which requests were applied. Reads, tokens, each connection's order and real time add edges to a graph, which must have no cycle.
The last values are read again after all nodes have been killed. Four planted errors each broke a rule: a stale read, a lost booking, a false refusal and a swapped pipeline.

About 200 connections pushed jobs by pipeline, `MULTI` and `WB.ONCE`, singly and in bundles. They took and booked them singly, by tens and with the next take behind, and some hung up unanswered.
Others raced them with scripts, `WATCH`, client tracking, stale reads and other workers' tokens.

The clusters had three gateways in a node, several shards in a node, nodes that are only gateways, a fifth voter, spares, `commit = "nearest"`, a capped database with a share of work, or half of their nodes on 0.2.1. Most had moves too.

| | |
|---|---|
| Runs of 15 to 50 s | 59 |
| Requests | 2.50 million, of which 45,000 had an unknown outcome, 149,000 got `TRYAGAIN` and 23,000 `OOM` |
| Jobs booked exactly once | 246,331 |
| Faults drawn | 447: kills, stops, pauses, cuts, slow links, stopped shards, two regions out, changes of program, and full, hung, failing, empty and old disks |
| Rebalances; resizes; finished upgrades | 156; 6; 3 |
| Backups amid the load that were exported or restored, each one point in the order | 15 |

With no faults, 117,000 random requests on strings, hashes and TTLs, in and around bookings and enqueues, got Valkey's replies.
Small scripts found nothing in eviction under caps, pushes behind a save to a capped database, workers on 40 queues, `XREAD` on leases in doubt, or lent connections with requests cut at any byte.

## What it found

**A push was promised to a take of three pairs after a look at the wrong stream.** `taker_at` read a take's keys as pairs, but they are all its lists and then all its streams.
A `MULTI` that was then undone left an empty stream behind. That showed in 4 of 4 tries of the final script, and not with one pair. A take of two pairs never got its job in one commit. Now no take of several pairs is promised a job.

The other breaches were the checker's own: it misread `STALE` inside `EXECABORT`, lacked a user's right to run scripts, sent `GET` for a hash, and compared `EXPIRE … GT` at equal times.

## Not covered

- Any time or speed. The machine's load was 150 to 400, so a run had only about 1,000 requests a second. In the one run that was looked at, a third to a half of single jobs took one commit.
- Power loss and wrong clocks. Only one old disk was drawn, and one that hung for long enough to lose its seat.
- The ledger. Plain pops were judged only as never doubled, and as missing no more jobs than there were pops in doubt.
- Consumer groups, pub/sub, notifications, `unique_pushes`, the cluster address, the archive and security.
- `FLUSHALL` or `restore --shard` amid jobs in doubt, and a restart with gigabytes to load.

## The repeat on the final code

All of it ran once more on a release build of the final code, with 30 s of load in each recorded run. **No acknowledged write was lost, no job was booked twice, and every record had a serial order.**
The 21 records had 1.54 million requests, 97,128 jobs booked exactly once, 107 faults and 52 rebalances. The seven scripts passed, the take of three pairs among them. The four planted errors were caught again.

One record broke a rule. Amid an upgrade, five pushes outlived their failed saves. All were in one pipeline through a node that still ran 0.2.1, which has [that bug](bugs/push-outlived-its-hash.md). Two more upgrades broke none.

Three new scripts aimed at the last fixes. Each ran with no fault, and with moves, cuts and pauses. The first two also had kills and `clients.hold`.

| Script | Runs | Result |
|---|---|---|
| `WB.ONCE` across shards, retried while shards pass a hard limit or a cap | 11 | Of 7,618 ids, none ran twice or got a second result. 7,577 retries got their first reply, and 22 got `OOM` |
| Bookings whose hash up to 30 rivals write across shards | 7 | 2,960 jobs, none booked twice or left over. Without a fault, the slowest booking took 1.3 s |
| Streams of reads cut at any byte, on four gateways | 3 | 238,000 values, none stale or out of order |

**[Since fixed](bugs/retry-got-oom-beside-a-shard-that-was-out.md): a retry gets `OOM` if one of its shards is full and another is out of reach.** `may_be_left_to_shard` needs all of them open, and `reason_to_refuse` looks for an outage in only one, and not under a hold. So the node refuses the retry as it would a new write.
To show it, apply `WB.ONCE x MSETNX {a}k 1 {b}k 1`, fill the shard of `{a}`, pause three replicas of the other, and retry. That gave `OOM` in 3 of 3 runs, also on 0.2.1, and not without the fill. The first reply comes once the shard is back.
Twenty of the 22 came in runs with faults. The seven of those whose node was noted came from one that was cut off or had just started. The other two came in runs with no fault, in which the fill stalled writes on a busy machine, and were not traced.

The list above of what was not covered still stands. The new scripts ran only at level 4, and never with a retry inside a pipeline.
