# The baseline

Commit `3a91789` was the first to run the main job end to end. Later versions are measured against it:
`scripts/measure compare` builds it from that hash, and `scripts/measure local --up '--program PATH'` runs its nodes
under the current generator and proxies.

On a 32-core virtual machine that ran nothing else, in turn with `7ef2619`, three runs of 15 s each.
Latencies are in ms, for us-east / us-west / eu / ap, and the worst of the three in each region.

| | `3a91789` | `7ef2619` |
|---|---|---|
| Hot queue, open loop: p99 | 118 / 119 / 148 / 157 | 119 / 119 / 150 / 158 |
| p99.9 | 130 / 130 / 156 / 165 | 122 / 121 / 153 / 161 |
| Cores in the four nodes | 3.6 to 3.7 | 3.4 to 3.5 |
| Closed loop: p99 | 129 / 127 / 157 / 163 | 124 / 122 / 155 / 161 |
| Slowest pop | 186 | 165 |
| `mixed` on 16 nodes: read p99, each run | 26, 21, 21 | 33, 56, 5.4 |
| Resident MB a node, for 190 MB of data | 234 | 219 |
| Offered 500,000 pops/s, one run | 473,275/s at p99 715 / 965 / 1753 / 1731, over 8 s | [at `95d5f4b`, 495,135/s at p99 488 / 1057 / 924 / 471, over 60 s](earlier-results.md) |

The baseline already sat on the network's floor, so the main job's p99 has hardly moved. What came later
is a shorter tail, some CPU and memory, and 240 nodes on one machine. The `mixed` rows say more about the
host than about either version: its other tenants kept our processors waiting, and in every one of
those runs the generator's own lag was over two thirds of the read p99.
