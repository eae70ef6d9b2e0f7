# A quorum read told too short a TTL

**Fixed.** Found by an independent check of clients' records. Release 0.2.1 has it too.

**How it showed.** Under `reads = "quorum"`, `PTTL` said 55 to 110 ms less than was left when its reply came, and up to 0.6 s less after one node's monotonic clock had jumped. No key ended early.

**Cause.** Such a read's floor is the barrier that a majority has echoed, which lies a head start ahead of the clock. The reply counted from that floor. Idle times were too long by as much.

**Fix.** A reply that counts from such a floor waits until the clock has got there, as a script that reads `TIME` does. That covers any command that asks for the present, also in a script or a transaction. A write that is tried as a read tells no time, and does not wait.
With the finder's script on four real nodes, 32 of 32 replies were over 20 ms short before, and none was short after.

**Cost.** Under that setting, `TTL`, `EXPIRETIME`, `XPENDING` and their like run twice, and take as much longer as they were wrong. Other reads and other settings pay nothing.

**Other option.** The reply could count from the node's own clock, with no wait. But this setting is for regions that may be frozen with their clocks, and the TTL would then be too long.

**Test.** `a_quorum_read_tells_no_less_of_a_life_than_is_left`.
