# One slow commit had a whole line of writes refused

**Found by** [loading 240 machines](../where-the-time-goes.md#loading).

**How it showed.** 159 of 240 loaders made no progress for a minute, on idle machines. One shard with 480 loaders in each region showed the same, with narrow links or slow syncs: 3 MB a second, and 8,000 to 10,400 refusals in 30 s.

**Cause.** A write that waits for room gets 1.4 s from its shard's last commit, but was refused 650 ms before that, as too late to be sent. So a gap of 750 ms between two commits refused every write in the line at once.
Those came again at its end. A change of replica had the same effect. And [the window had closed](../slow-commits.md), so the line was long.

**Wrong guesses.** Neither 240 gateways nor a pipeline across 60 shards was needed. Each loader's connection went to the shard's own node.

**Fix.** Such a write keeps its place until its deadline, also through a change of replica, and the next commit gives it time again. A batch that was sent twice counts as a commit too.
A write that has waited leaves only with as much time as commits have lately taken. Three runs then had no refusal. Together with the base, a fleet loaded at 14 MB a second for each shard, and no loader failed.

**Tests.** `one_slow_commit_has_no_write_of_the_line_refused` and `a_write_whose_turn_comes_too_late_for_a_slow_commit_is_refused`.

**Cost.** If its shard stops, a write in line is refused after 1.4 s, and not after 0.75. A pop is refused as early as before.
