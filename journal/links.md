# Links between nodes

## Drop and dial again
After a silent cut, TCP resumes only at its next retransmission, which backs off to minutes, and
then first delivers all that went stale. The protocols repair loss by themselves, so a link between
replicas that is silent for a second is reset with its queue, and dialled afresh. After cuts of 3.3
and 10.7 s in a local cluster, all of ap's links were up 0.15 s after the heal, and its lane was
open after 0.8 and 0.4 s. The delay proxy delivers a waiting dial at once; on a real network it can
take up to a second more, which is how long we give a SYN.

A node that wakes from a pause finds hellos from diallers that gave up long ago. So an accepted link
replaces an older one only once its dialler has spoken a second time.

## Who dials
One-way links are simpler, but a replaced machine would never hear that it should retire, and
silence could not be told from a link with nothing to say. So links carry both directions, and both
ends dial. When dials crossed, both ends first sent only on the lower node's link.

That was wrong. The two links can lead to two machines, and a replacement whose peers had dialled
the old machine was heard but never answered. The replacement test passed at first, by the luck of
who had dialled, and later hung in 16 runs of 24. Live messages now go over both links while there
are two, and it passed 30 of 30.

## A replaced machine that reboots
Within the ordering, a machine retires when it hears of a higher boot at another address. We did not
want that to be all that stands between a forgotten machine and its successor, nor one that has lost
its disk too to pass for the replacement. The cluster file is where an operator says which machine
is meant, so a node's table has a `generation`, the hello carries it, and a lower one is told to retire.

## Leaving
On SIGTERM the gateway goes first, since its clients' commands need the replicas, and then the
replicas seal their own lanes. We restarted the hot list's node in each region in turn, with clients
on the other shard's nodes of a two-shard cluster. No write was refused or left unknown in any run.

| Load | The slowest pop of each run |
|---|---|
| 1,000 workers, 2,000 pops a second | 255, 262 and 308 ms; 463 in an early run, at a load average of 266 |
| 5,000 workers, 25,000 pops a second | 392, 433, 462 and 534 ms |

We wanted 350 ms. The machine was starved throughout: at the full rate, runs that restarted only
nodes of the other shard had slowest pops of 257 and 283 ms. Later, on a calmer machine (`0c7154d`),
three runs at the full rate had slowest pops of 310, 320 and 330 ms.

## Bandwidth
We leave socket buffers to the kernel, because setting a size turns its tuning off, and ship the
`sysctl` settings that a long link needs. Through the delay proxy at 150 ms, `SET`s of 1 MB ran at
107 MB/s with 20 connections and 162 MB/s with 60, to each of three peers; one lane was sealed
during those runs, on a starved machine. The proxy acknowledges at once, so this does not test the
kernel's window.

## Fuzzing
`crates/node/tests/peer_input.rs` mutates real traffic between a gateway and three replicas. Some
minutes of it found no accidental panic, and two deliberate ones: a committed envelope that does not
decode, and a seal that ends before an applied envelope. We kept both. Only a peer that lies, or has
bad memory, can cause them, and a replica that carried on might answer differently from the others.
