# Where the time goes on one machine

The whole job is within 1.2 times its limit, and mostly waits for the links. Flat out it is bound by one thread. A lone `GET` is bound by the kernel, and pipelined reads beside writes by one lock.
The profiles found two small faults, which are fixed. [The fleet](where-the-time-goes.md) has its own table.

## Method

The machine was a 32-core EPYC VM that ran nothing else, with release builds and the loads of `waybill measure local` and `machine`. Its host sometimes withheld cores, and such runs are marked.
A script read each thread's `schedstat` and `stat` every second, and the log thread's state every 10 ms. Shares are of five seconds under load, on the busiest node of us-east, in one run.
`perf record -e cpu-clock --call-graph dwarf` sampled the busiest thread for three seconds. A scratch build counted why parts were refused, and timed the window.
Rates and times are of `6595c5ed` with both fixes, in three runs. Profiles are from before the two fixes. Times are in ms.

## The table

| Load | Limit | How it is counted | Typical | Slowest 1% |
|---|---|---|---|---|
| The whole job, 5,000 a second, worst region | 300 | Two round trips to its majority | 323 to 324 | 338 to 360 |
| Its pickup | 150 | One | 158 to 159 | 170 to 188 |
| Its read of the hash (one run) | under 0.1 | Two hops over loopback | 1.1 | 3.7 |
| Its booking, over all regions | 150 | One | not kept | 169 to 180 |
| `job-closed`, jobs a second | 22,700 | 5,000 workers, with two commits each | 15,600 to 15,900 | |
| `job-tens`, jobs a second | 227,000 | Ten times that. One thread allows it only at 4.4 µs for a job | 59,000 to 63,300 | |
| `get`, thousands a second | 1,000 | 8 µs for a read and a write of a socket, [on another machine](reading-gateways.md) | 385 to 406, at 1.5 ms | 2.7 to 3.2 |
| `mix16` | 3,400 | The rate of `get16`, if writes were free | 1,275 to 1,371, at 7 ms | 22 |

| Percent of the thread's time | Computing | In the kernel: sockets and files | Waiting for a core | Asleep | For what |
|---|---|---|---|---|---|
| Whole job: the queue's replica | 72 | 9 | 0 | 19 | Input |
| Its gateway | 20 | 14 | 10 | 56 | Input |
| Its QUIC thread | 10 | 6 | 8 | 76 | Input |
| Its log | 2 | 7 | 8 | 83 | 12 for the disk, in 466 syncs a second of 0.56 ms |
| `job-tens`: the queue's replica | 94 | 4 | 0 | 2 | |
| Its gateway | 29 | 9 | 4 | 58 | Input |
| Its log | 1 | 2 | 4 | 93 | 3 for the disk |
| `get`: each of six reading gateways | 28 | 72 | 0 | 0 | |
| `mix16`, before: the same | 48 | 20 | 2 | 30 | The window, which was shut for 71 |
| `mix16`, after | 44 | 24 | 2 | 30 | The window, which was shut for 49 |

The last jobs are those of the regions whose majority is 150 ms away. Why the slowest 1% of those take up to 37 ms more than the typical one was not traced.
None of the three timed runs logged a slow sync, though some of the bare queue did. With six cores withheld, one had a p99 of 377.

## The whole job: one thread, and no hot spot

A job costs the queue's replica 160 µs at 5,000 a second, 43 flat out, and 16 as one of ten. So the 80% at a light load is not a limit: envelopes grow with the load. 100,000 a second needs 10 µs.

| Percent of that thread under `job-tens` | |
|---|---|
| Preparing parts: trying the commands and rolling them back, postponing the jobs, keeping the intent | 28 |
| Other steps of parts, chiefly settling | 22 |
| Deciding and running the enqueues | 18 |
| `WB.TAKE` | 11 |
| Edits of the stream of leases, within the rows above | 21 |
| The largest single functions, `memcmp` and `memmove` | 5 each |

**What stands in the way** is that each job edits the stream three times, and that a third of the hashes are in the queue's shard, where each write is run, undone, packed and stored again.
No small change gives the 37% that is lacking. A queue with a shard to itself would shed the hashes, which was not timed.
With single jobs, the bookings whose hash is in the queue's shard take 22% of the thread, since they run under the undo log.

### The collapse

One run in three had fallen to 22,300. The counts showed [its cause](bugs/one-waiting-booking-sent-all-by-holds.md): one waiting booking made a line at the stream of leases, and that sent all bookings by holds.
It took a shortage of CPU to begin, so `taskset -c 0-9` brings it on.

| Jobs a second, in turn | Before | After |
|---|---|---|
| 32 cores | 59,900; 62,400; 63,200. Two runs had errors | 62,400; 40,600 with seven cores withheld; 62,100. None had errors |
| Ten cores | 46,600; 11,300; 21,900. Two had errors | 42,100; 22,800; 39,700. Two had errors |

So the fix gains nothing on a healthy machine, and a starved one can still halve. In that run 2,519 bookings went by holds because their connections had other requests in flight. Why they had was not traced.
We had guessed that lapsed pledges kept the collapse going. They were under a hundred in each collapsed run.

## `mix16`: readers stayed while the replica waited

The replica shuts its window to change anything, and then waits for the visitors to leave. A visitor stopped answering at once, but still parsed the rest of its connections' reads and loaded their keys.
All other readers were shut out meanwhile. It now leaves before its next connection.

| Three runs in turn. The host withheld CPU in those with a star | Before | After |
|---|---|---|
| Thousands a second | 767\*; 570\*; 758 | 982\*; 1,365; 1,293 |
| The window is shut, ms in a second | 695; 677; 709 | 521; 470; 486 |
| Of that, the replica waits for visitors | 350; 313; 372 | 68; 29; 26 |

`mix` and `share` changed by no more than the runs differ. We had guessed that reads waited for commits, but with round trips of 2 ms the rate was no higher: 758 against 866.

**What stands in the way** is the rest of that time. Applying 130,000 writes a second shuts the window for 46% of it, or 3.5 µs for each, and six readers then idle. 2.5 times Valkey has 250,000 writes a second, and would leave them a tenth of the time.
It takes a lock for each range of slots, or several shards on the node.

## `get`: the kernel

A `GET` takes 17 µs. `send` is 59% of a reading gateway's time and `recv` 10%, and finding the value is 7%. Over loopback, a `send` also runs the receiver's TCP, which is half of its cost.
Valkey pays the same, and uses 7.9 cores where we use 7.0. With no code of ours at all, the rate would rise by 39%, which is about the target. So that needs cheaper sockets, and was not tried.

## 240 processes, and more

240 processes fill the machine: the nodes took 23.5 cores, and on average 116 of their main threads were waiting for one. So their times are those of the queue for a core.
That run, of the scratch build, had 49 seals and refused 3,949 pops, with a p99 of 1,035. One of the plain build had 56 seals and refused 10, with a p99 of 601.

**1,000 processes did not start**, in two tries. A node has 31 threads with its watcher even under `gateways = 1`, and the machine allows 32,768 tasks. Hundreds of nodes ended with `EAGAIN`, which that limit would explain. It was left as it is.
600 processes had 18,720 tasks and took 12 cores with no load. Their lanes had opened when the try was ended after 80 s, and they got no load.
