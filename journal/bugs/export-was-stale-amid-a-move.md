# An export amid a move had old values, and exited with 0

**Fixed.** One independent test of the tools read it in the code, and another showed it.

**How it showed.** A shard was paused as it handed slots to one that had no others. The taker acknowledged ten writes and went down, and the giver resumed. `export` then wrote the ten old values.

**Cause.** Between *give* and *take* the giver holds a slot, and `export` only asked whether some shard held each. Without the taker, nobody can tell whether it has taken them.

**Fix.** Slots that were given to an absent shard count as lacking. So `export` refuses, also from such a backup, and `backup` names them.

**Cost.** No export until that taker is back.

**Test.** `a_backup_without_the_taker_lacks_the_slots_that_it_may_have_written`. It also asserts that the former question gives the wrong answer at some step.
