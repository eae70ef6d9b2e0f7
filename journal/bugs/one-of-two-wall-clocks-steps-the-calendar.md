# One wall clock of two steps the calendar

**Open.** Found by the simulator: seed 77000440. Its cause was inferred then, and a scripted scene now shows it.

**How it shows.** A shard's regions have two nodes in all. One has a wall clock that is 270 ms ahead, and cannot hear the other. Its calendar follows that clock.

**Cause.** Half of the wall clocks are enough for a step, if no more are heard.

**Why it stays.** That node sees just what it would see if its neighbour had died, and both wall clocks had been put right. Then `TIME` must be right within a minute, so one of the two promises breaks under any rule.
A step that is not taken up also counts as time at the next cold start, which ends all lives early, and not only those that are given as dates. `a_calendar_that_missed_a_step_does_not_move_a_cold_start` fails without the rule.
In a cluster of two nodes, one is no minority, so no promise covers its clock. What is left is a cluster file that gives one shard only regions with two nodes in all, and other shards more.
If the cluster has further regions, in which this shard has no replica, their wall clocks could break the tie. A node pings only its region and its shards' replicas, and we have not tried to change that.

**Test.** `known_bug_one_of_two_nodes_that_cannot_hear_the_other_goes_by_its_own_wall_clock`.
