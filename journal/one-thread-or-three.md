# One thread, or three

**Decision.** The gateway, the replicas and the work on packets are three *parts*. One thread runs them all until its rounds of turns grow long, and each then gets its own. The input of many busy clients gathers for up to 0.5 ms.
A node that shares a core rests for a fixed time, and for three times as long when it is idle. This replaces [two threads that pace themselves](event-loop.md).

## The problem

Twelve nodes took 17 cores for 100,000 `mixed` operations a second. Each woke a thread over 9,000 times a second, for 8,333 operations. An earlier trial ran all on one thread, in 12.3 cores, and in 7.4 with a tick and turns of 0.5 ms.
But one list's peak needs over two cores, and a long turn of the replicas must not hold up the clients. The old rest also shrank under load, which is when turns should grow.

## The design

| Question | Choice | Instead of |
|---|---|---|
| How do sockets change threads? | They do not. Each part has its own epoll, and a thread sleeps in `ppoll` on those of its parts. That has a precise timeout, so the timerfd went. | One epoll for each thread, with thousands of sockets to register anew |
| Who notices a long turn? | A thread that wakes every 30 ms. It hands the other parts over while the turn goes on, and it also [sees the time pass](one-owner-of-time.md). | The serving thread, which could only act afterwards |
| What gathers? | Clients, timers, packets and finished syncs. Links to other nodes are heard at once, so a read waits once and not at each of its three steps. | Everything, which `turn_interval` still does |
| When? | After a poll that found two clients ready, for 6 µs for each connection | A rate that is measured over 50 ms. We built that first, but it was one more feedback loop. |

## Wrong guesses

**A thread that is 70% busy needs help.** That was the first rule, with a return below 0.75 cores for all three. No node ever returned after the preload, since three threads took 1.25 cores for a load that fits one.
CPU says little here, because a busier thread makes larger batches. The parts now separate when a tenth of the time goes to rounds of 2 ms, or when the thread hardly sleeps. They try one thread again below 1.5 cores.

**A long round means much work.** On a starved machine every round has a backlog, so every node took three threads, and cost more. A round now counts as long only if it had its core throughout.

**More threads spare a starved node its seal.** On a busy machine, a bulk load got a healthy lane sealed in 2 runs of 30, once behind a turn of 56 ms. So we tried parting the threads after any turn of 10 ms, whatever its cause
([the patch](trials/part-on-any-slow-turn.patch)). With eight copies at once 11 runs of 40 had a seal, and with three none of 15. The loads differed, so that shows no gain, and we left it out. Nor do we know whether one thread makes such seals more likely.

## Figures

These are from a quiet 32-core virtual machine, with 12 nodes and 100,000 `mixed` operations a second for 4 s. Each is one run. Five more, in which the host withheld 9 to 13 cores, had read p50s of 3 to 12 ms with either build, and are left out.
Latencies are in ms, and include the generator's lag. The first rule above kept these nodes on three threads, so the table shows what gathering gains by itself.

| | Cores, direct | Read p50 / p99 | Cores, through gateways | Read p50 / p99 |
|---|---|---|---|---|
| Before, with the spin | 17.1 | 0.67 / 3.0 | 20.1 | 0.52 / 2.7 |
| Three threads, no spin, gathering for 0.3 ms | 15.9 | 0.83 / 2.6 | | |
| The same for 0.5 ms | 15.0 | 1.01 / 3.0 | 16.5 | 0.97 / 2.4 |

With the final rule, and with one tick for envelopes, syncs and heartbeats, 16 nodes took 11.3 cores for the same load by the direct route, at a read p50 of 0.91 and a p99 of 2.7 ms. That is one quiet run, and the targets are 7 cores, 0.6 and 2.
Two more, while the host withheld 7 to 9 cores, took 12.4 and 12.6. Runs with other lengths of `gather` were spoilt in the same way, so 0.5 ms is not shown to be the best. Nor have we a run that shows what one thread gains by itself.

**240 idle processes** took 5.3 cores before, and 3.2 with this change, with 210 and 102 wake-ups a second each. A later build took 4.0 on another machine. The target is 2. The profile is flat: a third is the kernel, and no function has 2%.
What is left is about 85 heartbeats and 100 clock messages and keep-alives a second, sent or received, and 0.23 cores for the watching threads. Idle shards would have to beat less often.

**The price** is in the sleep, which now watches four descriptors. On a busy machine, two runs each of `redis-benchmark -t get` against `waybill serve` gave these µs of CPU for a read.

| Connections | 1 | 10 | 50 | 1,000 | 50, in pipelines of 32 |
|---|---|---|---|---|---|
| Before | 11, 13 | 9.7, 9.8 | 7.1, 7.3 | 14, 15 | 0.76, 0.87 |
| One thread | 16, 17 | 9.7, 12 | 8.5, 10 | 12, 11 | 0.75, 0.70 |

Each round then also read its thread's CPU time, which is now done once a millisecond. We have not measured that by itself.
