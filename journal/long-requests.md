# Long requests

**The problem.** A request could do 32 ms of work, or 48 with a script. Laravel's script that moves due jobs cannot get smaller, so with 9,000 due it was refused for ever. Its client hides errors that begin with `ERR`, so the queue only looked empty.

**The decision.** A request may do `limits.max_work`, 1.25 s of estimated work by default, and a script's own steps 60% of that. One that does more than 48 ms runs up a debt of ten times its work, which order time pays off. While the debt is above five times `max_work`, the old limits hold, and a request that needs more is void, so its gateway sends it again until its time runs out. The code is in `machine/src/state/ration.rs`. The limit travels in each envelope, as the memory limit does, so logs of level 1 have none.

**Options set aside by argument.**

- Only raising the limit lets one looping client take all of a shard.
- Answering with an error during the debt makes each retry cost 48 ms, which is far more than a tenth. So the shard remembers a mark of each request that it has put off, and later attempts get 0.25 ms.
- With no debt allowed, the second of two scripts of 200 ms would time out.

## The limit and the prices

The limit must cover half a second of Redis for the work that is priced highest, and the longest stall comes from the work that is priced lowest. At its quickest, Redis 8.8 took 6.6 ns for an addition that is priced at 10, and 380 ns for an `INCR` from a script that was priced at 1,150. A new string was priced at 160 ns and took Redis 470 to 770. The first limit was 2 s. These changes narrowed the spread, so that 1.25 s does as well:

- Once a request has run long, finding a key or changing a member of a sorted set costs half.
- A new Lua string costs 300 ns more once there are 65,536.
- Fractions are written with 128-bit integers. A million joins of one to a string take 0.11 s, and Redis 0.37. Before, they took a quarter longer than in Redis.
- A script's memory beyond 4 MiB comes in huge pages. This was not measured by itself.

These are seconds of processor time, in single runs of one node on a machine with three times more to run than cores. The discount was 60% in these runs, and is now 50%.

| Request | Redis | Waybill |
|---|---|---|
| A script like Laravel's, 100,000 jobs of 300 bytes | 0.42 | 0.57 |
| Like Huey's, 300,000 jobs | 0.57 | 1.25 |
| Like BullMQ's drain, 100,000 jobs | 0.71 | 0.83 |
| Like Asynq's archiving, 100,000 jobs | 0.37 | 0.95 |
| `MULTI` of 100,000 `SET` | 0.17 | 0.14 |
| `MULTI` like RQ's `enqueue_many`, 25,000 jobs | 0.23 | 0.17 |
| `DEL` of 100,000 keys | 0.09 | 0.13 |
| 50 million additions | 0.40 | 0.41 |
| 800,000 calls of `INCR` | 0.49 | 0.53 |
| A million `string.format` | 0.76 | refused at 0.69 |
| An endless loop: empty; joining a fraction; making strings | | 0.66; 0.26; 0.76 |
| An endless loop of `LPOP`; `GET`; `SET`; `ZADD` or `XADD` | | 0.69; 1.06; 1.51; 2.3 |

No node can tell an endless loop from a script of half a second before that time is up. At first the very same call, once it had used up its own steps, got only the usual limit for ten minutes. A mark of the script alone would also have refused a retry with a smaller batch. So an endless script with new arguments held its shard for the times above at every call, and for 13 s on an overloaded machine.

## Rehearsals

The time must be spent, but the shard need not spend it. A script now gets 120 ms in the log, of which its own steps may take 72. One that needs more is undone, and the replica that carried it runs it on a snapshot, on another thread (`machine/src/state/rehearsal.rs`). That replica logs a verdict, and the gateway's next attempt gets the whole limit or `TOOCOSTLY`. This replaced the list of endless calls.

| Option | Why not |
|---|---|
| Remember the script in place of the call | The first call of each script still holds the shard for seconds, and so does each call that has its arguments in its text |
| Tie a script's steps to the commands that it runs | An endless loop of `GET` still runs to the limit, and 50 million additions are refused |
| Log the rehearsal's effects, as a transaction that watches what it read | Laravel's script writes to the list that workers pop, so it would never pass |
| Rehearse all beyond the usual 48 ms | A script that is put off is refused if a later write of its pipeline has passed it in another shard. Laravel's script for 10,000 jobs would meet that, and take three commits |
| Rehearse transactions and commands too | They are finite, and a large one would be uploaded for each attempt |

None of those was built. A verdict is for one exact call, so that an endless call cannot take the verdict of a sound one. It costs a long script twice its time and two commits, and one replica a core. A script that ends in its rehearsal and not in earnest still runs to the limit, within the tenth.

**A rehearsed script runs off the replica's thread.** The new timing failed a test in which a script of 600 ms runs beside a queue: five pushes were refused. It had passed by luck. The stall outlasted the clock's proofs, which took 220 to 320 ms to renew, and the gateways tried every replica meanwhile. Since a verdict says beforehand which envelope will be long, the replica now lends its state to another thread for that one, and keeps a snapshot (`replica/src/side_work.rs`). Heartbeats, the clock and reads of other slots go on. Long transactions still run in place, since nothing announces them.

## Errors beside long requests

About 7% of the simulator's seeds failed once they drew long requests. We had blamed the stalls of finite nodes, but there were two other causes.

- **A first `EVAL_RO` went through the log**, so that its shard kept the text. The gateway thus took it for a write, and could answer `UNKNOWN`. Its text now goes ahead of it, as it does to the other shards, and it is a read.
- **A long request spent its envelope's budget**, so the uploads and transactions of other clients behind it were void. In a pipeline across shards that is a refusal. The first costly request of an envelope now counts only toward the ration.

## Transactions

**Two wrong guesses.** The first was to give a transaction of more than 48 commands less work, because 1,100 `LINDEX` on a contrived list had held a shard for 2.15 s. That also refused a thousand `SMEMBERS` which Redis runs in 0.07 s. Now each group of a list's blocks counts its items, that transaction stalls for 0.01 s, and the rule is gone.

The second was that work was the only limit. A transaction could have 131,072 arguments, so redis-py's default pipeline of 50,000 `SET` was refused. That limit is part of decoding, which knows no level, so a larger transaction has a tag of its own. Across four regions, one of 11 MB then spent its 1.4 s on the way and got `UNKNOWN`. Its time now counts from its last fragment's commit.

## Why lanes closed

An independent check traced three causes in the logs of four regions under a queue's load.

1. **A long read** stopped its replica's heartbeats, so the peers closed that lane after 70 ms. The gateway then took the read to the next replica, whose lane closed too. It now runs on a snapshot, on another thread (`replica/src/long_reads.rs`). The other clients' longest wait fell from 0.81 s to 0.22, and is 0.21 with no such read. Sending it through the log would have stopped all replicas for a read.
2. **A long write counted as a slow fsync**, since the write in flight was timed from before the stall. The first replica to finish compared that with its peers' old reports, and closed its own lane. The seal then took 1.7 s, as ballots are timed by fsyncs too. The write is now timed from the stall's end.
3. **A link is dropped after a second of silence**, and a peer with no link got no patience, as if it had died. It now keeps the stretched patience after a long request.

## What it costs

- A stall of more than about a second still gives other clients `TRYAGAIN` or `UNKNOWN`, because a gateway cannot tell it from an outage and must answer in 1.5 s. That takes a request near the limit, or a machine that is short of processors.
- A replica that takes over four times as long as its peers for one request still has its lane closed.
- Like a pause, a stall can lengthen the lives that began just before it. On finite simulated nodes, a script of 52 ms put lives off by 39 ms.
- A restart runs the log's scripts again. So [checkpoints go by work too](checkpoints.md#by-work-as-well-as-by-bytes).
