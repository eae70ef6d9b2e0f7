# One large pop makes a stopping node refuse pops for a minute

**Open.** Found by reading [the fix for clean-ups](clean-up-used-up-the-grace-period.md).

**How it shows.** A client discards 200 items with `LPOP` or `ZREM`, and its host goes on writing. A node that then stops turns all its workers away for up to 60 s.

**Cause.** A scheduler takes jobs in the same way, so the node waits up to a second for each item. It refuses pops whenever it waits only for such clients.

**Why it stays.** Those jobs have no open receipt, so a shorter wait could lose a slow scheduler's. No fix was built.

**Tests.** `known_bug_one_large_pop_makes_a_stopping_node_refuse_pops_for_a_minute` and `known_bug_one_large_zrem_makes_a_stopping_node_refuse_pops_for_a_minute`.
