# A clock's jump ended the hold of commands that were still unparsed

**Fixed.** Found by default seed 62000763. A held script got `TRYAGAIN` long before its hold was over.

**Cause.** Only the commands in a connection's queue were given back the time of a jump. One that waited for news of the shards, for a witness or for memory was still in the input, and was timed from its arrival.

**Fix.** The node remembers its last 16 long skips. Under a hold, they do not count towards the time of a command that has waited unparsed. Its age as a retry is unchanged.

**Cost.** None measured.

**Tests.** `a_jump_does_not_end_the_hold_of_a_script_that_waits_for_news_of_the_shards` and `that_hold_still_ends_in_time`.
