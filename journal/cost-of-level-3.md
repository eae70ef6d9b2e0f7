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
