# Reads on a detour delayed a region's own after a crash

**Fixed.**

**How it showed.** `healing::reads_on_a_detour_do_not_delay_those_of_the_region_that_takes_them` failed when a claim in the map of owners grew by two bytes. The region's own reads had a median of 120 ms after
the crash, against a limit of 117. With the crash at ten slightly different moments it was 95 to 140 ms, and 84 to 122 before that change. Without detours it is 60.

**Cause.** While the dead replica's lane stalls the horizon, a read only joins a wait list, so every turn seemed to have time to spare for detours. They all ran when the horizon moved, among the region's own.

**Fix.** No detour is begun while a turn's worth of reads waits for the horizon. The same ten runs now give 76 to 103 ms.

**Cost.** During such a stall, detours wait in their own queue, and are refused as crowded if it lasts a second.

An independent check read the change. Detours that wait are still refused in time, and the replica does not spin for them.

**Test.** That test, unchanged.
