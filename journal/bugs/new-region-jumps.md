# A short jump of a whole region's clocks showed writes early, and a long one let an error leave early

**Fixed.**

**How it showed.** In the audit's `nudges`, both clocks of a region jumped by 15 ms. For 0.2 s it showed writes up to 10 ms early, and other regions then read older values.
In `clocks`, an error left 63 ms after its write as a monotonic clock jumped by 3 s, and a later write of that slow pipeline passed it.

**Cause.** A node runs its bounds on by its own clock until the next pings are answered. A jump of under 50 ms looks like a sleep, and only the witness checked it, which had jumped too.
The error's 250 ms were counted by the monotonic clock alone.

**Fix.** A jump must lie within one step between two of a replica's turns, and it makes every later heartbeat seem late by its length. So a step of over 2 ms counts towards a commit wait only as far as
a peer's last message, plus half of the RTT, bears it out (`replica/short_jumps.rs`). With five replicas it takes two peers. In the last 10 ms of a wait the replica wakes every 1.5 ms, so a sound one has no long step there.

An error's wait does not count the longest skip since its write came. To count them all would keep a starved node's errors for ever.

| Option | Why, or why not |
|---|---|
| Call it an assumption, since 10 ms is less than any client needs to change region | A jump of 45 ms is not, and a third node of the same region can read as of the true time. |
| Never go beyond a peer's last message and its trip | Exact for any jump. But every write, and every read of a key that is being written, would wait for the next heartbeat and for all jitter. Not built. |
| Take off only the longest step | It costs less under a queue, and misses the second of two jumps. Not built. |
| Overlook a doubt that is less than the clock error | The error widens as the node finds the jump, so the check would end halfway. Not built. |
| **Add up the long steps, and let each heartbeat cut the sum** | Built. |

**The shortest jumps.** At first a jump of up to 2 ms, which struck a node and its witness alike, could still show a write about 1 ms early. We argued that any design which does not wait for the
next heartbeat must count some time that no peer has reported. That is true, but it need not count the step in which the jump lies. A jump is no longer than its step, so the longest short step
is now left out too. That adds up to 1 ms to a write in the regions where the commit wait ends last, and nothing in the two that wait longer for their majority.
With steps of 1.5 ms, two timed scenes of the simulator missed their limits by 0.3 and 0.4 ms, so the steps are now 1 ms.

**What is left.** Several jumps between two heartbeats are a clock that runs fast, against which only the witness and the head start stand. An error's wait can still be 50 ms short, which leaves the 200 ms that TCP needs to repeat a segment.

**Cost.** A lone write has up to ten more wake-ups at each replica. A node that stalls while all its links have queues applies later, by the lesser of the stalls and the queue, and by 50 ms at most.

**Test.** `freezes::nor_does_such_a_jump_of_a_whole_region` in the simulator, which also takes the rule out, and `fences::a_jump_of_the_monotonic_clock_lets_no_error_leave_early` in the gateway.
