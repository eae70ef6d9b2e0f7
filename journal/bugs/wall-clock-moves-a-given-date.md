# A correction of the wall clocks moves a date that was given

**Open.** Three tests of `migrating::` failed together in a full run, each with a source 51 or 52 ms later than its copy. An independent study gave a test's processes a wall clock that gains 5 ms a second, and got the same failures with the same numbers.
That the machine's clock moved in the first run is inferred, since nothing recorded it.

**Cause.** An expiry is kept as an age, and a shard's calendar turns it into a date. Once most wall clocks are over 50 ms from the calendar, it steps, and so does every `PEXPIRETIME`. `import` then calls unchanged keys different.

**What was done.** The tests assumed a clock that nobody corrects, so a `TestCluster`'s nodes now take their wall clock from the monotonic one. Their assertions are unchanged.

**What is left.** A fix must keep for each key and field whether its expiry was given as a date, and move those ages against each step. That has not been tried.

**Test.** `known_bug_a_correction_of_all_wall_clocks_moves_a_given_date`.
