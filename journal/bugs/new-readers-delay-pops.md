# A flood of reads delayed a node's pops

**Partly fixed.** `pops_pass_a_flood_of_reads_at_their_gateway` had passed by luck, and failed once level 3 shifted its timing.

- **Cause.** Each line of sockets gets a slice of a turn, which was timed from the end of the first socket's read. So every turn took at least two flooding sockets from each line.
- **Fix.** For a connection that only reads, `Clients::read` times the slice from before the first read.
- **Result.** With the flood begun at eight moments, the pops' median fell from 294–443 ms to 207–219 ms. Their p99 rose by 200 to 369 ms, where it rose by 364 to 504 ms.
- **Rejected.** Timing every line so made `each_limit_binds` fail. Reading the clock again after the parsing changed nothing in the simulator.
- **Still open.** New readers begin in the writers' line, so the flood's start costs more. Making them share the readers' slice would let short connections starve long ones.
  `known_bug_many_new_readers_delay_the_pops_of_their_gateway` shows it.
