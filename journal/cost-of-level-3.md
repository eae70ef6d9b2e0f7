# What level 3 costs

This compares `1ab4c37c` with `ce91e144`, whose local clusters start at level 3.
The builds ran in turn, three times each and with default settings, on a fresh 32-core virtual machine that ran nothing else. 40 GB of its memory was written beforehand. Every run is here, in the order in which it ran.
A p99 is in ms, for the worst region. *Stolen* is how many cores the machine's host withheld. **The machine was quiet, but its host was not**: it withheld up to 12.7 cores, and fewer in the later runs, which favours the new build, as it ran second.

**No cost shows in the rates or the p99s. At 500,000 pops a second the gateways take about 5% more CPU.**
No run lost or duplicated a job, or gave a wrong answer.

```sh
cargo build --release --locked -p waybill
target/release/waybill measure local closed --bench '--duration 6'
target/release/waybill measure local peak --bench '--duration 15'
target/release/waybill measure local mixed --bench '--duration 5'
```

| | `1ab4c37c` | `ce91e144` |
|---|---|---|
| `closed`: pops a second | 36,390; 35,274; 36,996 | 36,096; 36,882; 37,134 |
| p99 | 168, 180, 163 | 172, 166, 162 |
| Cores in nodes | 4.37, 4.09, 4.44 | 4.32, 4.48, 4.50 |
| Stolen | 2.23, 4.33, 0.44 | 3.07, 0.57, 0.05 |
| `peak`: pops a second, of 500,000 | 496,500; 500,947; 499,337 | 504,887; 499,237; 501,133 |
| p99 | 308, 495, 180 | 651, 195, 181 |
| Cores in nodes | 8.17, 8.13, 8.35 | 8.28, 8.39, 8.41 |
| Of those, in gateways | 2.84, 2.84, 2.87 | **2.97, 2.96, 2.97** |
| Stolen | 7.54, 7.88, 1.49 | 7.86, 4.51, 1.35 |
| `mixed`: reads a second, of 90,000 | 89,975; 90,161; 89,982 | 90,336; 90,303; 90,001 |
| Read p99 | 122, 81, 38 | 118, 59, 28 |
| Write p99, over all regions | 273, 230, 191 | 266, 214, 187 |
| Cores in nodes | 12.17, 13.01, 14.23 | 12.03, 13.60, 14.05 |
| The generator's p99 lag | 64, 41, 17 | 59, 22, 8.7 |
| Stolen | 12.35, 10.89, 8.11 | 12.69, 9.67, 6.31 |
| All three: refused, unknown, unsent, or found the list empty | none | none |

We claim a difference only where the new median is beyond the old build's range. Every p99's median is within it, and so is the rate of `closed`. The other two loads set their own rates, and both builds kept up.
The gateways' CPU in `peak` is above that range in all three runs, and we have not traced why. The nodes' whole CPU is above it too in `closed` and `peak`, but by only 0.04 cores, and it was higher in both builds when little was stolen.

The tails follow what was stolen, so these runs could hide a moderate change in the p99s of `peak` and `mixed`, and those are not figures to quote. The one p99 above the old range, 651, came with 7.9 cores stolen. In the quietest round, `peak` had 180 before and 181 after.

## Again at `87f9dc8f`, on a quiet host

This compares `1ab4c37c` with `87f9dc8f`, in which shards judge held and large retries. Its local clusters also start at level 3.
The commands are those above. The builds ran in turn, three times each and with default settings, on a fresh 32-core virtual machine (AMD EPYC) that ran nothing else. 40 GB of its memory was written beforehand. Every run is here, in the order in which it ran.
This time the host was quiet too: it withheld 1.02 cores in the old build's first `mixed`, and at most 0.34 otherwise.

**No cost shows in the p99s. The nodes take about 3% more CPU in `closed`, and the gateways about 4% more in `peak`, which is barely beyond the old range.**
No run lost or duplicated a job, or gave a wrong answer.

| | `1ab4c37c` | `87f9dc8f` |
|---|---|---|
| `closed`: pops a second | 37,292; 37,253; 37,239 | **37,228; 37,233; 37,250** |
| p99 | 161, 161, 162 | 161, 163, 162 |
| Cores in nodes | 4.23, 4.25, 4.15 | **4.36, 4.34, 4.17** |
| Of those, in gateways | 1.79, 1.85, 1.73 | **1.89, 1.88, 1.77** |
| Stolen | 0.00, 0.00, 0.00 | 0.01, 0.01, 0.01 |
| `peak`: pops a second, of 500,000 | 499,027; 498,903; 500,890 | 502,613; 498,197; 499,087 |
| p99 | 177, 176, 179 | 175, 182, 178 |
| Cores in nodes | 8.24, 8.18, 8.37 | 8.32, 8.43, 8.34 |
| Of those, in gateways | 2.79, 2.79, 2.88 | **2.89, 2.92, 2.87** |
| Stolen | 0.02, 0.01, 0.03 | 0.05, 0.03, 0.03 |
| `mixed`: reads a second, of 90,000 | 90,278; 89,893; 89,969 | 90,105; 90,050; 90,010 |
| Read p99 | 4.53, 3.18, 3.12 | 3.56, 3.56, 2.92 |
| Write p99, over all regions | 172, 170, 170 | 170, 170, 170 |
| Cores in nodes | 18.38, 14.00, 15.09 | 18.53, 15.08, 15.03 |
| The generator's p99 lag | 1.9, 0.7, 0.6 | 1.2, 0.9, 0.5 |
| Stolen | 1.02, 0.15, 0.12 | 0.20, 0.34, 0.05 |
| All three: refused, unknown, unsent, or found the list empty | none | none |

As before, we claim a difference only where the new median is beyond the old build's range. There are four, in bold:

- The nodes' CPU in `closed` rose from a median of 4.23 cores to 4.34, which is 0.09 above the range.
- The gateways' part of it rose from 1.79 to 1.88, which is 0.03 above.
- The gateways' CPU in `peak` rose from 2.79 to 2.89, which is 0.01 above. It rose at `ce91e144` too.
- The rate of `closed` fell by 0.05%, to 6 pops a second below the range.

In all four, the new build's last run is within the old range, and we have traced none of them. Every p99's median in the table is within that range, and so is the nodes' whole CPU in `peak` and `mixed`. Those two loads set their own rates, and both builds kept up.

The CPU of `mixed` spans more than four cores in the old build, so these runs could hide a moderate change in it. In the first round, both builds ran their gateways and replicas on separate threads, and took over 18 cores. In the others, a node's parts mostly shared one thread, and the nodes took about 14 to 15.
`ce91e144` did not run here, so these runs do not say what the commits since then cost by themselves.
