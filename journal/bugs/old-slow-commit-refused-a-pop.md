# The memory of a slow commit refused a pop in an idle shard

**Fixed.** Found by the simulator: default seed 74100187 on `904fae48`. Seed 77000450 of an earlier sweep had the same symptom.

**How it showed.** Ten seconds after a storm, a script that pops got `TRYAGAIN` at one node, and succeeded at the other seven. It was never sent.

**Cause.** A gateway sends a pop, script or transaction only if it expects a commit within the time that is left. It times new commits with empty batches for as long as it fears 1.3 s or more.
The last of those had taken 0.64 s, so it feared 1.28 s, and stopped. That does for a new command, which has 1.4 s. This one first waited 0.16 s for another shard to load its script.
Nothing else wrote to its shard, so nothing would ever have lowered the fear.

**Fix.** A command that waits for this reason has a commit timed, unless a batch is in flight that will show as much.

**Wrong guess.** The error spoke of a large write, since the seed sends all writes in fragments. We first read the uploads' window, and in the wrong shard.

**Cost.** An empty batch for each commit, while such a command waits in a shard to which its gateway sends nothing else.

**Test.** `a_script_that_waits_only_for_the_memory_of_a_slow_commit_has_the_next_one_timed`.
