# The fleet on 88 machines

**Decision.** `bench` routes as a cluster client does, with a socket from each client to each node, and times plain Redis by the
same code. An empty replica copies from all its peers at once. We do not recommend the direct route over the gateway for a hot list. The
numbers are in [docs/scale.md](../docs/scale.md).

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

## What we got wrong, and what is open

- The first drill cut a region off while the slow rebuild was still running. That shard then had two replicas of four, and rightly stopped.
- While the keys were loading, one cold machine in ap fell behind for 54 s, and all of ap's loaders gave up after a minute of `UNKNOWN`. We suspect that
  bulk writes on a detour exceed what one connection carries, and so all miss their deadline. It is not traced. A second load of ap's share went through.
- Two jobs were [not accounted for](../docs/scale.md#two-jobs-that-were-not-accounted-for) in a run at nearly three times the rate that the cluster could carry. We read the ledger again a minute
  later, and they were not there either.
- A forward step of most wall clocks, even a small one, stalls writes for seconds. Slewing small steps would avoid that.
