# 55. A move lets later blocked pops go first

**Fixed.**

**How it showed.** While a list's slot moved, 9 to 12 jobs of 140 went to workers that had blocked 3 s after others that still waited. No job is lost or doubled.

**Cause.** The giver dismisses its parked pops, and each gateway parks its own again. Those of a near region get there first.

**Fix.** *Give* keeps the place of each pop that it dismisses, and the places go along with *take*, or return with the slots (`machine/state/kept_places.rs`). No blocking pop takes an item
while an earlier place is kept in that key's line. A place is released when its pop comes back, and lapses 0.7 s after the hand-over, since its client may have left.
A pop that is away for longer is passed over, as that of any node that is out of touch.
A pop that does not block keeps no line, and can take a job that waits for a kept place.
An independent check moved slots with 2,000 blocked pops, and with 4 MB of awaited keys. It narrowed the simulator's judge, which now lets a pop wait beside an item only for an earlier place.

**Cost.** A job that is pushed during a hand-over waits for the first worker in line to come back, or for up to 0.8 s if that worker has gone. Keys on which nobody was blocked are not delayed.
It changes what a log means, and adds a tagged field to the state and to *take*.

**Test.** `crates/sim/tests/cluster/kept_places.rs`. The simulator's judge of waiters now holds every move to this order.
