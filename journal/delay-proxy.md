# Where the wide-area network of a local cluster lives

**The problem.** Every latency that we publish from one machine rests on the delays between its "regions".
They must never be shorter than stated, should be less than a millisecond longer, and must cost little,
because 240 idle nodes already exchange tens of thousands of messages a second on the machine that the
nodes need. A cut must be silent. And a production node must contain no fault controls.

**Options.** Only the last was built; the others fell to requirements, not to measurements.

- *Delays inside the node's socket layer.* The cheapest, with no extra hop. But the tested binary would
  have fault controls, a killed node's last bytes would vanish instead of arriving, and Redis could not be
  put behind the same delays for a fair comparison.
- *The kernel's netem, in network namespaces.* The most faithful, but it needs root, and the demo must run
  on a fresh clone.
- *A proxy*, reached through the cluster file's `[dial]` tables, which NAT needs anyway.

There is one process for each of the six links. One process for all could not hold the sockets under a limit
of 20,000 files when a region is cut and its gateways dial every remote node. With 240 nodes, the proxies
held 400 to 1,270 files each at rest and 4,600 to 5,500 on the cut links, in at most 14 MB.

## How often the proxy wakes

Waking a process costs more than relaying a message. So a busy proxy sleeps for a fixed round and then serves
all that has gathered, which trades precision for CPU. We measured three rounds with small reads against one
Redis, from all four regions, twice each. The error is the median latency from the remote regions, less the
stated round trip, less the median of the undelayed region; it covers two crossings, and up to 0.25 ms of
histogram rounding. Other work kept the machine at a load of 12 to 25, so the tails say nothing and are left out.

| Round | 25,000 messages/s: cores | error, ms | 90,000 messages/s: cores | error, ms |
|---|---|---|---|---|
| none | 0.95, 1.11 | 0.2 to 0.6 | 1.87, 1.82 | 0.3 |
| **200 us** | 0.65, 0.79 | 0.7 to 0.9 | 1.37, 1.38 | 0.8 to 0.9; 1.8 to 2.0 in a run where Redis was starved too |
| 500 us | 0.59, 0.47 | 1.3 to 1.4 | 1.15, 1.05 | 1.3 to 1.4 |

We kept 200 us: about 0.35 ms for each crossing, for 25 to 30% less CPU than none. The three differ only in
the constant `ROUND` in `crates/lab/src/proxy/relay.rs`. At 600 messages a second all three gave the same error,
since a proxy with nothing due soon waits on its sockets instead.

We had hoped for a larger saving. Even at 500 us a message costs over 10 us, so most of what is left is not the
proxy's own waking. Beside 240 idle nodes, on an overloaded machine, the six proxies took 0.87 cores; that
counts against any figure for a whole local cluster, and would not exist on real machines.

One connection over the 150 ms link carried 424 MB/s with 0.42 cores and 46 MB. The limit is its 32 MiB window.

## What is not faithful

[Real packets](lossy-network.md) came later, and have none of these flaws.

`connect` returns at once, though the first byte waits for a whole handshake. There is no slow start, so a new
bulk connection is faster than a real one. Loss is only a stall of one round trip, with no effect on the rate.
A one-way cut leaves the other direction flowing, where real TCP would soon run out of acknowledgements.

## A wrong guess

We picked a test's ports at random, checked that they were free, and expected two tests to meet rarely. The
first run of seven cluster tests side by side failed on a port that was taken between the pick and the start.
`free_ports` now claims its range with UDP sockets, which other pickers see and TCP ignores.
