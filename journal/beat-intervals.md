# How often to beat

## The problem

Beats carry acknowledgements and promises, so they seemed to set the latency. They also cost about 60 us
each, and 240 idle nodes must fit in four cores. There turned out to be three intervals with three
different jobs. All figures are from `waybill-sim latency`, in virtual time, for one node; latencies are
p99 in ms for us-east / us-west / eu / ap.

## The gap between acknowledgements

How long an acknowledgement may wait for others to join it.

| Gap, ms | p99 | Messages a second, at 500 envelopes a second from each region | At 60 |
|---|---|---|---|
| 0.5 | 111 / 111 / 140 / 150 | 5,943 | 956 |
| 1 | 111 / 112 / 141 / 151 | 4,399 | 931 |
| **2** | 112 / 112 / 142 / 152 | 2,489 | 836 |
| 5 | 114 / 115 / 145 / 154 | 1,591 | 616 |

Two milliseconds more than halves the messages. It would double the latency of a cluster inside one
building, so the gap shrinks with the round trip.

## The interval in an active shard

| Interval, ms | p99, at 5 envelopes a second | Messages a second | Slowest write when a region dies |
|---|---|---|---|
| 2 | 108 / 108 / 141 / 151 | 1,545 | 296 |
| 5 | 108 / 108 / 141 / 151 | 646 | 296 |
| **10** | 108 / 108 / 141 / 151 | 346 | 296 |
| 25 | 108 / 108 / 141 / 150 | 167 | 341 |

We had planned on a beat every few milliseconds, for the sake of latency. It makes no difference to the p99:
a promise needs one trip and an acknowledgement two, and the acknowledgement brings a promise along anyway.
This interval only decides how soon silence shows, and 10 ms is the longest that costs nothing.

## The interval in an idle shard

| Interval, ms | A lone write from us-east, p50 / p99 | Messages a second when idle | 240 nodes at 60 us a message |
|---|---|---|---|
| 10 | 81 / 84 | 300 | 4.3 cores |
| **25** | 84 / 100 | 120 | 1.7 |
| 50 | 100 / 120 | 60 | 0.9 |
| 100 | 116 / 150 | 30 | 0.4 |

The last two columns are calculated. At 25 ms a lone write is still no slower than one in a busy shard.
Measured on one busy machine, 240 idle nodes took 3.6 cores with everything else that a node does.

## Idle fsyncs

An idle replica writes only to raise its clock ceiling. The ceiling is a second ahead and renewed every
400 ms, which the simulator counts as 2.6 fsyncs a second, or about 620 for 240 nodes. A higher ceiling would
need fewer, but a restart waits for the wall clock to pass it. Starting above it at once would drag the whole
shard's clock ahead, and expire keys early.

These are the order's own defaults. A node with few cores lengthens them, and spaces its fsyncs too:
see `batch_interval`.
