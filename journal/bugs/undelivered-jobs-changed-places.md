# Undelivered jobs changed places if their reports came apart

**How it showed.** Two workers at different nodes left just as their jobs came, and one node was cut off. The first job went back after 5 s, and the second went in front of it at the heal.

| Option | Result |
|---|---|
| Wait until every earlier pop is accounted for | A node that is cut off would hold back all undelivered jobs, for as long as the cut lasts |
| Keep a position with each list | Every pop and push would have to maintain it |
| Take the earlier items out and push them all again | Listeners and the history would see pops that nobody made |
| Remember a hash of each returned item, with the times of its pop and its return | Chosen, from level 4. It costs other commands nothing |

A late item goes behind the items at its end that were popped before it and have returned since its pop. Without the second condition, a returned job that is popped in vain again would go behind its followers.
The first draft counted a return in the pop's own envelope, which did just that to a job whose return woke a worker.

**Cost.** A shard keeps the latest 16,384, at about 50 bytes each in a checkpoint. They go with their slots. An item goes ahead of any that has been forgotten.

**The judges.** The simulator's model checks each item's depth. `waybill check` lets an item go either to its end, as below level 4, or behind those that were away with it.

**Tests.** `they_go_back_in_order_though_a_cut_parts_their_reports`, and `so_do_those_that_are_reported_one_by_one_in_any_order` with the three after it.
