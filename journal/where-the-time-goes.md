# Where the time goes on 240 machines

[The job at full size](the-job-at-full-size.md) has a later run, after the fixes that this one led to.

## The questions

One machine cannot answer these, since 240 processes and their load fill it at a tenth of the fleet's rate.

1. Does the fleet carry 2 million operations a second and the hot queue with no failure, on both addresses, and how do its reads compare with Valkey's on the same machines?
2. How long does the whole job take there, beside its limit, and where does the rest go?
3. Do 40 million keys load, and does the job go on through a cut, a heal and a rebuild with every answer right?
4. What gives way first under more load?

Twelve machines rehearse the scripts first.

## The machines

There were 240 VMs of three cores and 12 GB, with packets of 1,500 bytes and at least 2 ms for a round trip inside a region. All traffic passes a tunnel with one thread. They were held for 53 minutes.
**In each loaded run the hosts took over a core from 22 to 55 of them, and two cores from the worst.** Which ones changed from minute to minute. Valkey itself failed up to 1% of its reads there, with a p99 of 1.8 s.
So these figures show how the design bears starved machines more than how quick it is. They are worse than 0.2.1's earlier figures from other VMs, and so were 0.2.1's own on these.

The steps were those of `waybill measure fleet`. Each machine also read its `/proc/stat` and each thread's `stat` and `schedstat` every second. The build was this release before its last fixes. Times are in ms.

## The table

The whole job, 5,000 times a second with 5,000 workers, beside 206 GB in each region. This is the best of five runs, and the worst is beside it.
The limit is one round trip to the worst region's majority for each commit, 150, and 2 for each trip inside a region: client to gateway, and gateway to replica.

| Phase | Limit | Typical | Slowest 1% | Worst run: typical; 1% | Machines' medians: half; 90%; last |
|---|---|---|---|---|---|
| Saved, pushed and taken | 154 | 237 | 417 | 403; 1,016 | 231; 307; 335 |
| Hash read | 4 | 8 | 83 | 13; 138 | 7; 12; 25 |
| Booked | 154 | 224 | 341 | 385; 857 | 227; 252; 267 |
| **The whole job** | **312** | **474** | **751** | 818; 1,671 | 474; 552; 593 |

In the worst region the five runs had medians of 506, 584, 739, 934 and 976, which is 1.6 to 3.1 times the limit. Release 0.2.1 had 887 and 934 on the same machines.
Its booking took 590 where ours takes 224 to 385, but its push took 200 where ours takes 228 to 410. We put that down to its commit in two shards at once, which waits for the slower.
Its p99 of 1,118 and 1,247 was better than three of our five. It also handed out jobs without their hashes, 15 and 4 times in its two runs. We handed out none.

| Phases that end | Limit | Half | 90% | Last | The last were |
|---|---|---|---|---|---|
| A new cluster opens its lanes | 0.5 s: three round trips | 2.3 s | 2.7 | 18.6 | Not traced |
| All are killed, and load 3.4 GB each | 4 s: the 12 core-seconds that it took, on three cores | 8.3 s | 13.6 | 38.9 | Starved: the last tenth lost 1.3 cores, and the median machine 0.17 |
| Loading 300 GB | 125 s: 3.75 GB into each machine at 30 MB/s, before compression | 643 s | over 800 | never | Refused. [See below](#loading) |

These are the cores of the median machine, of three. Medians do not add up exactly.

| | The server | The tunnel | Generator, and the rest of the kernel | Waiting for the disk | Idle | Taken by the host | Server's threads that wait for a core |
|---|---|---|---|---|---|---|---|
| The whole job | 0.44 | 0.26 | 0.25 | 0.04 | 1.66 | 0.23 | 0.11 |
| Its queue's four replicas | 0.75 to 1.03 | 0.37 | 0.5 | 0.02 | 0.9 to 1.3 | 0 to 0.24 | 0.3 to 0.5 |
| 2 million operations, direct | 0.53 | 0.59 | 0.86 | under 0.04 | 0.54 | 0.41 | 1.47 |
| 1 million, plain | 0.62 | 0.58 | 0.74 | under 0.04 | 0.55 | 0.42 | 1.14 |
| 2 million, Valkey | 0.15 | 0.63 | 1.04, with our idle node | under 0.04 | 0.83 | 0.31 | 0.30 |
| Loading large values | 0.27 | 0.20 | 0.21 | 0.01 | 1.86 | 0.44 | 0.09 |

**The job mostly waits, and for other machines.** A sync took 0.7 ms, and a read waited for under 1 ms on average on most machines. The rest of a commit's 70 to 80 ms over its limit is queueing on the way, which we did not divide further.
The last tenth of the machines for a read had lost 1.7 cores to their hosts, and the others 0.2. For the whole job the last tenth were no more starved than the rest, since every job passes the same four replicas.
In the second best run one of those had lost a core, and the job took 55 ms longer.

**One thread bounds the rate.** The queue's replica thread took 0.6 to 0.8 cores at 5,000 jobs a second. At 9,200 the median was 783. Offered 13,900, the fleet booked 10,300, and the rest queued.

## Reads

Each cell is a run's read p50, with the share that failed where that is over 0.05%. The hot queue ran too. The first four columns had 1.2 million keys, and the last two 38.6 million.

| Operations a second | Valkey | 0.2.1 | Ours | With `tuning.gateways = 1` | Ours | With the gate's fix |
|---|---|---|---|---|---|---|
| 0.5 million, direct | 4.7 | 31 | 28 | 14 | | |
| 1 million, direct | 8.2 | 32 | 55 (1.3%) | 33 | 41 (0.1%) | 38 (0.2%) |
| 2 million, direct | 17 (1%); 17 (0.06%) | 68 (1%) | 93 (3.6%); 107 (3.1%) | | 104 (4.6%) | 85 (0.1%) |
| 0.5 million, plain | | 94 (0.3%) | 138 (0.6%) | 35 | 95 (0.1%) | 113 (0.2%) |
| 0.72 million, plain | | | | | 152 | 182 (0.1%) |
| 1 million, plain | | 746 (2%) | 2,046 (44%) | 1,745 (17%) | 1,046 (7%) | 599 (2%) |
| 2 million, plain | | 2,814 (79%) | 2,748 (79%); 3,043 (79%) | | | |

One of the direct runs at 2 million, 93, lacked eu's generators, which were late. **This release reads no quicker than 0.2.1 here, and before the gate's fix it was slower.** The packets that [spacing](slow-regions.md) saved in the simulator do not show: both builds sent about 8 for each direct operation, and so did Valkey, as counted by the kernel with the tunnel's own.
It did cut the direct reads that wait, from 33 to 45% to 16 to 22%.

What stands in the way:

1. **Packets.** The tunnel takes 0.6 cores at 21,000 packets a second, with Valkey too. A plain read needs twice the packets of a direct one, so the plain address reaches that rate at half the load.
2. **Replies in order.** Every plain connection reads from all 60 shards, so it waits for the worst of 60 machines. Direct clients of a starved machine had a median of 482 against the others' 85. On the plain address at 1 million all machines had it: half over 671, and the last 1,548.
3. **Hot keys wait for commits.** At 1 million on the plain address, the hottest key's replicas made 98% of their reads wait, for 200 ms. Once heartbeats queue behind reads, a read waits for the slowest lane. We infer that from the waits, and did not time the heartbeats.
4. **More threads than cores.** A starved gateway counts as busy, starts reading gateways, and so parts its threads. At 2 million, 1.5 of the node's threads waited for a core while it used 0.5.
   One gateway was quicker in all four pairs here, and in three of four runs on twelve machines, but the hosts also took less in those runs. The default stays, since it was built for [a machine that loses half of each core](reading-gateways.md#what-the-tests-found). A rule that asks whether any core is idle has not been tried.

## A verdict for every envelope, after every envelope

A profile of the hottest key's replica, on the plain address at 1 million, had 8.8% of the machine in `stopwatch`, which was half of that thread's own code. While a shard's envelopes are late, the gate asked when each unsettled envelope had arrived, before it applied the next.
So the later a shard was, the more each envelope cost. The verdict matters only if one of that envelope's lives could end now, and the gate now asks that first. It admits exactly the same envelopes.

`Word::arrival` fell from 6.6% of the machine to 0.5%. The last two columns above are before and after, with a restart between them. The two overloaded rows got better, and the others did not. That is one run each on noisy machines, so only the profile is sure.
We first changed the loop over brief lives, which looks the same, before we saw that this load has none.

## Loading

Each machine's loader sends batches of 2 MB on eight connections, each piece to the node of its shard. The small keys went in at 10 MB/s for each shard. The last tenth of the keys have 40 kB or 1 MB, and went in at 3 MB/s, with 1.9 cores idle.
159 of 240 loaders gave up after a minute without progress, nearly all on "more is being written to the key's shard than can be committed in time". Twelve machines had loaded at 11 MB/s for five minutes, with no such stop.
We blamed 240 gateways that share each shard's window, but only four wrote to each. [The cause](bugs/one-slow-commit-refused-a-whole-line.md) was found later.

The fleet then had 38.6 million keys. The later mixed runs rightly reported the missing ones as wrong answers. All 100 examples that they kept were keys of that last tenth, with no value. The drills used 6 million small keys beside them, so that any wrong answer would show.

## Faults

The whole job ran beside 500,000 direct operations a second, and one machine recorded `waybill check`'s clients. The job's median was about 1,000 before each fault.

| | Jobs | Lost; doubled; wrong | What happened |
|---|---|---|---|
| ap is cut off for 10 s | 222,743 | 0; 0; 0 | The others went on at the same speed. ap booked again 2 s after the heal. Its backlog then raised the median elsewhere to 2,800, for 11 s in all |
| The queue's replica in eu is killed and emptied | 411,326 | 0; 0; 0 | Rebuilt in 119 s. The median reached 2,850, and 0.1% of bookings failed |

Both records passed, with 93,237 and 151,395 operations. They had no list of the faults, so the promises about a minority and about the time of an answer were not judged. The mixed loads had no wrong answer in 60 million, but their lists were not accounted for.
A job whose lease met a fault came back after its 30 s.

## Mistakes

- We took `gateway@14000` for the fleet's rate, but it is each machine's. Offered 3.4 million jobs a second, the fleet refused nearly all, no node stopped, and it served again when the load had gone. That run's jobs could not be accounted for, and it spoiled the first rebuild's load. That rebuild took a minute.
- In the last three runs of the job alone, one machine's record was missing, so those too have no account of their jobs.
- Valkey never held the 40 million keys, since a machine had no memory for both. No layout with nodes that are only gateways was run.
