# A held `SCRIPT LOAD` skipped a shard that was added meanwhile

**Fixed.** Found while looking for plans that fix the slot map at parsing. The load answered with its hash, and the new shard lacked the script.

**Cause.** The shards that get a script were chosen when the command was parsed.

**Fix.** Just before it is sent, it first loads its script in any shard that has become active since. It waits for that shard, or gets `TRYAGAIN`.

**Cost.** One more commit, in that case only.

**Test.** `a_script_load_that_is_held_while_a_shard_is_added_reaches_it`.
