# Clients that give up before two seconds

**Decision.** A blocking pop's cancel leads its timeout by one and a half recent commits plus 20 ms, and by two and a half commits or a second at most. Its nil waits for the timeout. The time after which a reply is late comes
from one table of libraries, in `cluster/src/patience.rs`, and the cluster file can change it.

## The problem

A reply was late after 2 s, because we took Jedis for the least patient client. Others give up much sooner, keep their socket, and discard the reply.

| Library | Gives up | How we know |
|---|---|---|
| Valkey GLIDE 2.7 | After 250 ms, or 500 ms past a blocking timeout | Its source |
| ioredis 6 with `blockingTimeout` | 100 ms past a blocking timeout | Its source |
| redis-rs 1.8, asynchronous | After 500 ms | An earlier reading of its source; not run |

A timeout is a write, so a pop could get a job for a whole commit after it.

| Jobs that were nowhere | `da9cfe78` | Now | Now in the ledger |
|---|---|---|---|
| ioredis, `BLPOP` of 1 s, no fault, 400 jobs | 18 | 0 | 0 |
| The same with 0.1 s, which is less than a commit | not run | 0 | 14 |
| GLIDE, no fault, 2,036 jobs | | 0 | 0 |
| GLIDE, another region killed | 32 | 0 | 29 to 40 |
| GLIDE, its region's replica stopped | | 0 | 661 and 914 |

These are single runs on a busy machine. In the last row a pop crosses to another region, and takes about as long as GLIDE waits. Such workers need a longer timeout.

## Options

- **Only the table.** It loses nothing, but would list the 18 jobs of the first row, with no fault.
- **Only the early cancel.** It cannot help when a commit is slower than the last few, or than the whole timeout.
- **A fixed lead of 350 ms.** A single node, which commits in a millisecond, would then stop waiting far too soon.
- **A deadline in the log.** It would save the cancel's message, but needs the same guess of the commit's length, and new replicated meaning.

These were reasoned about, and not run by themselves.

## Costs

A job that is pushed during the lead waits for another worker, or for this one's next pop. A blocking timeout under 250 ms cannot be met by a commit across regions. To call all those replies late would fill the
ledger of any ioredis program that polls, with or without `blockingTimeout`, so they are late only if the client has sent more after the timeout.

Input could wait in its socket for 100 ms and count as fresh, which is too much of 250. The length of the last turn now counts towards its age. A pause of under 100 ms while the node sleeps is still unseen.

## What went wrong

A stopping node answered `TRYAGAIN` in place of a nil that it was keeping, though the timeout was in the log. Default seed 21 found that. The nil is now given at its time.

The lead was first worked out only when the pop was sent, and its 20 ms were fixed. A single node so answered nil to 6 of 45 waits whose push had been acknowledged in time, by up to 33 ms, and its first pop stopped waiting 245 ms early.
The lead is now worked out again when the pop parks, and the margin is no longer than a commit.

## A worker that loops on short timeouts

One worker took 30 jobs across four regions, in one run each on a busy machine. All came in order, no nil came early, and none followed an acknowledged push.

| Timeout | Median from push to job, `da9cfe78` | With the lead |
|---|---|---|
| 0.1 s | 224 ms | 273 ms |
| 0.3 s | 187 ms | 290 ms |
| 1 s | 179 ms | 180 ms |
