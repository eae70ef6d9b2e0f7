# The fleet on 88 machines

**Decision.** `bench` routes as a cluster client does, with a socket from each client to each node, and times plain Redis by the
same code. An empty replica copies from all its peers at once. We do not recommend the direct route over the gateway for a hot list. The
numbers are in [docs/scale.md](results-of-0.1.md).

## A fair direct route

One connection to each node, shared by a generator's clients, would have batched commands and flattered the direct route. The fleet's clients
are separate processes, so each simulated client has its own sockets: 296,000 in all on 88 machines. Only `MOVED` makes the generator send
a command again, so what a library would retry shows as a failure.

Redis runs on the same machines, in turn, because they are so noisy. Its read p99 ranged from 34 to 95 ms within a quarter of an hour.

## The first meeting with real clocks

On 16 machines the wall clocks were 20 ms apart and the proved error was 3 ms. No answer was wrong, but the read p99 was 43 ms against Redis's 9 to 14.
A fifth of all reads waited, for 14 ms on average. The far regions' [head starts](head-starts.md) were too short for their own writes. With full
head starts the wait fell to 4 ms. On 88 machines it was 11 to 22 ms, and a margin that grows brought it to 8.

## The direct route was slower

We expected the direct route to win, since an earlier experiment had a read p99 of 59 ms against 99 through gateways. It lost, by 79 to 47, and its pops lost by more.
The direct runs closed lanes for slowness far more often, and mostly on the machines whose hosts withheld over a core.

We profiled the hot list's node on 16 machines. The replica thread used 0.9 cores, the tunnel 0.8, the gateway thread 0.5, the generator 0.7
and the VM's own services 0.4. No function of ours had over 3%. So the machine was full, and much of it with packets. Our reading is that gateways win because
they batch, and that the earlier experiment lost more to its forwarding than today's gateway does. We found nothing to cut in the node.

## A rebuild bound by one connection

The first rebuild of 5 GB took 189 s. The sender's replica thread was saturated, so we first blamed its CPU. But with no load at all the copy was no quicker.
The socket had 15 MB waiting and a congestion window of 75 packets of 60 KB, which at 143 ms is 31 MB/s. It had lost 141 packets, and CUBIC recovers slowly.

| Option | Verdict |
|---|---|
| BBR for transfers | Not tried. A node cannot count on the kernel having it |
| Several connections to the one sender | Not built. All the cost would fall on a machine that is already short of CPU |
| Split one snapshot among peers | Not built. They would have to agree on a cut, and each keep the log after it |
| Stripes from all peers, each from its own time, then an ordinary transfer | Chosen. A transfer could already resume from slots of different times, and checks every digest |

Stripes came at about 80 MB/s, and the rebuild took 98 and 90 s. No peer keeps envelopes for the minute that the stripes take, which also removed the repeated copy.
A list that keeps changing still comes twice. We have no paired run, so we cannot say whether the quicker copy is felt more by the other regions: the slowest pop
was 1,354 ms on 16 machines before, and 2,593 and 1,444 on 88 after.

## Two jobs that the generator dropped

Two jobs of 203,316 were unaccounted for in a run at nearly three times the rate that the cluster could carry. The generator ended a run by
closing its connections unread, and it reads at most 1,024 of them in a round. A reply that has lain in a socket for 300 ms counts as delivered,
so it is in no ledger. On 88 machines each generator had 3,300 sockets.

To test that, we stopped a generator of 3,000 closed-loop workers with SIGSTOP across the end of its run, on six VMs.

| The generator | Jobs reported lost |
|---|---|
| Closes without reading | 2,076, 2,096, 2,096 |
| Reads each connection once more | 0, 0, 0 |

So the bug was real, and gives that symptom. That it took those two jobs is an inference. Plain overload of 16 VMs, at 70,000 operations a second
each, lost none of about 100,000 jobs with either generator, but there a generator has under 1,024 sockets.

## A second look, on 16 machines

These runs had the fleet's rate for each node and the whole hot queue, but only 0.6 GB a shard. They lasted 8 s, and were too few to rank close results.

**The hot node is not out of CPU.** Its gateway thread used 0.5 cores and its replica thread 0.3, over half of that in the kernel, and no function of ours had 1% of the machine.
The tunnel took 1.3 and the generator 0.3, and 1.3 cores idled. Yet each of our threads woke 5,000 times a second, and waited for a core about
as long as it ran.

| | Pop p99 in the worst region, ms | Read p99 | Cores in the hot node's two threads |
|---|---|---|---|
| Direct | 297, 213; on other VMs 187, 169 | 50, 25; 18, 12 | 0.8 |
| Only the hot queue through gateways | 216 | 34 | |
| All through gateways | 194 | 44 | |
| Redis | | 19 | |
| Direct, with turns of up to 2 ms and envelopes 4 ms apart, on those other VMs | 202 | 14 | 0.47 |

Resting between turns saves two fifths of the node's CPU, but did not shorten the tail, so the defaults stay. The VMs that we happened to get
mattered more than any of these choices.

**The window was too small for a direct route.** It could shrink to 256 KiB, which is one gateway's share. A region's pops and pushes have 500 KB or more
in flight, and on the direct route they all pass one gateway. We take that for the cause of the 1% of pops that failed in the drill, and such a gateway now keeps
2 MiB. In one drill with a floor of 1 MiB, the hot shard's eu node was killed and rebuilt, and then ap was cut off for 10 s. The slowest pop elsewhere took 475 ms,
and none failed. We have no run of the old code on those VMs.

**Sending a detour's reads to another replica than its pops did not pay.** With the eu node killed, in one run each, eu's slowest pop took 750 ms in place of 928. But
its read p99 stayed at 1 to 1.9 s for the nine seconds that we watched, where it had been 150 ms. We dropped that.

## What we got wrong, and what is open

- The first drill cut a region off while the slow rebuild was still running. That shard then had two replicas of four, and rightly stopped.
- While the keys were loading, one cold machine in ap fell behind for 54 s, and all of ap's loaders gave up after a minute of `UNKNOWN`. We suspect
  two faults, both since fixed, but have not reproduced the incident. Gateways kept writing through a replica that lagged, and now leave one that is
  left behind. And a window took a batch that had timed out for a slow commit, and so never shrank. It came back, and is [now traced](one-slow-replica.md).
- A region that loses its hot node gets no pops through for one to two seconds, while its stand-in's detour starts cold. Nothing puts pops before reads.
- A forward step of most wall clocks, even a small one, stalls writes for seconds. We tried making up a lag of under 10 s in steps of 100 ms. That
  bounded the stall, but in 3 of the clock simulator's 100 seeds the bounds were still 100 ms wide 15 s after healing, so we left it out.
