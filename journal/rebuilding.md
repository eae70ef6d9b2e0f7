# A rebuild that never ended

## The problem
A 5 GB node had been rebuilt on VMs in 151 s, but the load had stopped after 64. The sender keeps only so much of
the log that follows its copy. If that overflows, the receiver copies again. We suspected that under the hot queue's
load this could go on for ever.

With that load it does not. At half the size (2.5 GB, half the limits, a transfer of 20 MiB/s, the receiver on two cores,
25,000 pops and 33,000 `mixed` operations a second throughout) the log did overflow, but the second copy was only
the 200 MB that had changed. It does go on for ever when a copy cannot shrink. A list that changed is sent whole, so with
one large and busy list every copy takes as long as the first. A 4 MB list, a link of 1 MiB/s and writes of 0.6 MB/s
were still copying when the test gave up after 90 s.

Reading the code showed a second way. The log was kept for 30 s after the copy was installed, however much of it
the receiver still had to fetch.

## Options
All but the last were weighed on paper.

| | |
|---|---|
| Send only a list's changed blocks | Helps lists. A large hash, or many small keys' names, would still not shrink. |
| The receiver spools the log to its disk | Fits an empty disk, but not one that holds an old checkpoint and a new one. |
| Slow the writers, as live migration of a VM does | Then everyone waits for a rebuild. |
| Always keep as much log as was sent | The usual rebuild would take gigabytes at the sender, and then replay them all. |
| **Do that only for a second copy** | Chosen. |

If the link is faster than the writes, the log grows by less than the bytes sent. So that much room is always enough,
and a receiver that stalls earns none. While the receiver saves, the sender allows half of `log_size` more, which is
what [writers are held to](disk-bound.md) during any checkpoint. After that it keeps whatever a peer is still fetching.

The sender lets go of each slot of its snapshot once it is sent. What is held twice thus shrinks as the log grows, and
the two together stay within the data's size. That is not so *within* one slot: a list that is most of the
data, and is all popped during the copy, is held until its end, beside the log.

The receiver also no longer saves a copy whose log is already gone, but goes straight on to the second.

## Before and after
One run each at half the size, on a very busy machine with the folders in memory. Peaks are sampled every 5 s.

| | Until its lane was open | Checkpoints saved | Sender's peak, MiB | Receiver's | Most disk, MiB |
|---|---|---|---|---|---|
| Before | 140 s | 2 | 2,980 | 3,173 | 5,184 |
| `cd5c0c7` | 138 s | 1 | 2,951 | 2,997 | 5,148 |

So that load gains little. The large list now ends, and is a test in `crates/waybill/tests/disks/catch_up.rs`.
