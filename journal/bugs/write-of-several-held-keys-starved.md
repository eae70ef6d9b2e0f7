# A write of several held keys starved

**Found by** an independent check of requests across shards.

**How it showed.** A transaction that reset four hot counters of one slot waited 28 s, while 1,346 younger requests passed.

**Cause.** It had a place only in the line of the first held key that it met, and gave that up on finding the key free, though it was then put off at the next. Its time had no bound either.

**Fix.** At level 3 a request that is put off keeps a place at all its keys. No write waits for turns for more than 10 s, and the judge checks that again.

**Cost.** A line for each of those keys.

**Test.** `a_write_of_several_held_keys_gets_its_turn`.
