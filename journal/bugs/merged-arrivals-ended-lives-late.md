# Merged arrival times ended lives late

**Fixed in part.** Found by the simulator: default seeds 61000486, 61000507 and 62000059.

**How it showed.** After a stalled disk, or many restarts in a row, lives began up to 17 ms after their writes had been applied. So a key could outlast its TTL, counted from its reply.

**Cause.** A replica's word says when it got the unsettled envelopes, in at most 16 ranges for each lane. A backlog of two seconds needs more. Printing the words showed that merging had raised ranges by 18 to 51 ms.

**Fix.** The lanes now share a word's 80 ranges. Beyond 16, a lane merges only what loses under 2 ms, until the word is full. All three seeds pass.

| Option | Why not |
|---|---|
| Merge only what loses nothing | Release 0.2 ignores a word of over 80 ranges. And a word goes with every heartbeat, so it would grow just when links are short of room. Not run |
| Send only each lane's first 16 ranges | A shard could then settle only 16 for each commit, and stops once a life has been unsettled for 2 s. Not run |
| Let peers collect the exact ranges from successive words | A restart loses them, and a replica that finds that it was frozen must be able to take them back. Not run |

**Cost.** With one late lane, a heartbeat can have 80 ranges where it had 16. With three, it had 48. The 36 tests of narrow links, overload and uploads that we ran passed with a build that merged nothing below 80.

**What is open.** A backlog that fills the word still costs about a fortieth of its length for each late lane.
The cause is the word's size: its 80 ranges are spread over all late lanes, and each takes its latest arrival. A merge never makes an arrival earlier, so no life ends early, and all replicas end it at the same place in the order.
That is all that release 0.2.1 promised, and it has the same code. It takes a delayed write, which [the promises](../../docs/promises.md#assumptions) already allow to outlast its TTL.

**An attempt failed.** From level 4 no peer runs release 0.2, so a word could be longer. [The trial](../trials/more-arrivals-in-a-word.patch) has three lanes that each fall a millisecond further behind in every millisecond:

| Ranges | Late by, after 1 s | After 5 s | Bytes in each heartbeat | CPU to make each envelope's timing |
|---|---|---|---|---|
| 80 | 51 ms | 264 ms | 2,400 | 0.13 ms |
| 320 | 11 ms | 69 ms | 9,700 | 1.1 ms |
| 640 | 5 ms | 35 ms | 19,400 | 4 ms |
| 1,280 | 2 ms | 17 ms | 37,600 | 13 ms |

The 14 scenes with "narrow" in their names passed with 640. But the error still grows with the backlog, and the timing, which has as many ranges, goes in every envelope. So a shard that is behind would spend eight times the bytes and thirty times the CPU on saying so.
No word of a fixed size is exact for every backlog. Ranges with a slope would be exact for a smooth one like this, and not for an uneven one. They would change the replicated rule by which no life ends early, and were not tried.

**Test.** `merging_spreads_its_error_evenly_over_a_growing_delay` in `crates/replica/src/stopwatch/word.rs` allows one lane 8 ms, where it allowed 40.
`known_bug_a_long_backlog_in_several_lanes_puts_lives_off_too_far` shows the rest.
