# A greedy subscriber got other clients' writes refused on its node

**Fixed.**

**How it showed.** In the audit's profile `subscribers`, 20 connections kept adding long channels on one node. From their first moment, 112 writes of that node's other clients got `TRYAGAIN`, in every shard.

**Cause.** A node's census of subscribers shares its write window with the clients' writes, and is served before them. It could have 512 KiB in flight, and a window begins at 128 KiB.
So it took all the room that each commit freed, until the window had outgrown it. On a busy machine that took longer than a write may wait, and on narrow links it never happened.

**Fix.** The census takes at most half of the window.

**Cost.** A census of more than 64 KiB can take some commits longer, and about twice as long on narrow links. `PUBLISH` counts too few subscribers meanwhile. No message waits for it, but the reply to `SUBSCRIBE` does, for up to 1 s.

**Test.** `subscribers::a_census_that_could_fill_the_window_gets_no_write_refused` in the simulator. Without the fix its second write gets the same error, with no shortage of CPU.
