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

## Release 0.2.1, at `406510f9`

This compares `1ab4c37c`, which is release 0.2.0, with `406510f9`. The builds ran in turn, three times each and with default settings. Each table had a fresh 32-core virtual machine (AMD EPYC) that ran nothing else, and 40 GB of its memory was written beforehand.
Every run is here, in the order in which it ran. Four numbers are us-east / us-west / eu / ap. As before, we claim a difference only where the new median is beyond the old build's range, and those figures are in bold. `peak`, `mixed`, `mixed-direct` and `open` set their own rates, which we do not compare.

**In `closed`, `peak` and `mixed`, no cost shows in the rates, the CPU or the worst region's p99. Pops with leases are about 2% fewer, at a p99 4 to 9 ms higher, and those through a group are 0.6% fewer.**
No run lost or duplicated a job, or gave a wrong answer.

The first table's commands are those above. The host was quiet but for `mixed`, in which it withheld up to 7.74 cores.

| | `1ab4c37c` | `406510f9` |
|---|---|---|
| `closed`: pops a second | 37,141; 37,063; 37,117 | 36,803; 37,118; 37,067 |
| p99 | 125/126/154/162; 127/127/155/164; 128/127/155/162 | 132/127/**156**/165; 124/126/**156**/162; 127/127/**153**/162 |
| Cores in nodes | 4.60, 4.67, 4.22 | 5.01, 4.26, 4.55 |
| Of those, in gateways | 2.02, 2.06, 1.87 | 2.26, 1.87, 2.01 |
| Stolen | 0.01, 0.02, 0.01 | 0.27, 0.01, 0.01 |
| `peak`: pops a second, of 500,000 | 499,790; 498,697; 500,670 | 501,000; 497,120; 499,483 |
| p99 | 134/133/164/173; 135/136/165/172; 134/133/163/184 | **137/138/169**/174; **136/135/166**/173; **146/151/175**/184 |
| Cores in nodes | 8.73, 8.48, 8.20 | 8.52, 8.23, 8.74 |
| Of those, in gateways | 2.99, 2.90, 2.80 | 2.98, 2.87, 3.05 |
| Stolen | 0.05, 0.02, 0.02 | 0.02, 0.01, 0.05 |
| `mixed`: reads a second, of 90,000 | 90,024; 89,853; 90,082 | 90,154; 89,761; 90,091 |
| Read p50, in the worst region | 1.54, 5.66, 1.29 | 1.40, 1.87, 0.93 |
| Read p99 | 8.16, 50, 4.55 | 5.80, 17, 3.07 |
| Write p99, over all regions | 174, 198, 171 | 172, 177, 170 |
| Cores in nodes | 17.79, 14.95, 18.33 | 18.38, 17.87, 15.02 |
| The generator's p99 lag | 3.1, 20.2, 1.9 | 2.5, 8.1, 0.6 |
| Stolen | 2.08, 7.74, 0.71 | 1.16, 1.72, 0.06 |
| All three: refused, unknown, unsent, or found the list empty | none | none |

Outside the worst region, the median p99 of `peak` is 2 to 4 ms above the old range, and eu's in `closed` is 1 ms above. The gateways' CPU, which rose in both earlier comparisons, is within the old range, but that range is wider this time.
The tails of `mixed` follow what was stolen, so these runs could hide a moderate change in them.

```sh
target/release/waybill measure local closed-group closed-lease --bench '--duration 5'
target/release/waybill measure local mixed-direct --bench '--duration 5'
target/release/waybill measure local open --bench "--duration 3 --fault '1:kill eu'"
```

| | `1ab4c37c` | `406510f9` |
|---|---|---|
| `closed-group`: pops a second | 35,961; 35,700; 35,572 | **35,668; 35,469; 35,445** |
| p99 | 136/134/170/173; 136/138/174/176; 138/136/169/175 | 138/**139**/172/176; 142/**142**/174/174; 138/**144**/169/174 |
| Cores in nodes | 4.64, 4.88, 4.91 | 4.66, 4.74, 4.78 |
| Stolen | 0.00, 0.01, 0.01 | 0.00, 0.01, 0.00 |
| `closed-lease`: pops a second | 36,560; 36,361; 36,602 | **35,964; 35,788; 35,750** |
| p99 | 129/130/162/173; 132/133/167/172; 128/130/162/168 | **135/134/170/176; 138/136/169/177; 141/138/172/172** |
| Cores in nodes | 4.63, 4.81, 4.81 | **4.98, 4.82, 4.93** |
| Stolen | 0.00, 0.01, 0.00 | 0.01, 0.01, 0.01 |
| `mixed-direct`: reads a second, of 90,000 | 89,807; 89,843; 89,985 | 90,066; 89,939; 90,112 |
| Read p50, in the worst region | 0.87, 0.90, 0.93 | **0.93, 1.18, 0.95** |
| Read p99 | 2.73, 3.06, 3.14 | **3.12, 6.69, 3.20** |
| Write p99, over all regions | 170, 170, 170 | 170, 172, 169 |
| Cores in nodes | 11.34, 11.78, 11.80 | **11.98, 12.06, 12.12** |
| The generator's p99 lag | 0.4, 0.6, 0.7 | **0.8, 2.2, 0.7** |
| Stolen | 0.04, 0.07, 0.17 | 0.27, 2.13, 0.23 |
| Those three: refused, unknown, unsent, or found the list empty | none | none |
| `open`, as eu is killed: pops a second | 20,776; 20,919; 20,747 | 20,682; 20,719; 20,760 |
| Slowest pop in the other regions | 162, 162, 166 | **168, 168, 162** |
| p99 | 157, 158, 158 | 158, 159, 158 |
| Unknown pops, eu's included | 1,105; 1,093; 1,043 | **1,041; 1,156; 1,117** |
| Unsent pops, eu's included | 12,215; 12,369; 12,329 | 12,247; 12,224; 12,271 |
| Cores in nodes | 2.64, 2.84, 2.67 | **2.71, 2.95, 2.95** |
| Stolen | 0.01, 0.00, 0.00 | 0.00, 0.01, 0.00 |

- The clearest difference is with leases, where every new run did fewer pops than any old one. The median fell by 2.1%, to 573 a second below the range. The median p99 rose from 129/130/162/172 to 138/136/170/176, and the CPU from 4.81 cores to 4.93.
- Through a group, the rate fell by 0.6%, to 103 below the range, and us-west's p99 rose from 136 to 142.
- In `mixed-direct`, the CPU rose from 11.78 cores to 12.06. The reads' p50 is 0.02 above the range, and their p99 0.06. But the host withheld more in every new run than in any old one, and the generator lagged more, so the build may not be the cause.
- As eu is killed, the slowest pop rose from 162 to 168, against a target of 175, the CPU from 2.67 cores to 2.95, and the unknown pops from 1,093 to 1,117. In each, one new run is within the old range or below it.

We have traced none of these. The earlier comparisons did not run these four loads, so these runs do not say which of the commits since 0.2.0 cost it.
