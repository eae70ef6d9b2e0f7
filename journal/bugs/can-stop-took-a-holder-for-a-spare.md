# `status --can-stop` took a holder for a spare

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** It said "Safe" in up to 14 of 60 runs, for a node whose stop halted the shard.

**Cause.** Every subcommand took the holders from one random machine. One that was banned or cut off had missed a change of seat.

**Fix.** Subcommands merge the news until machines of two regions that are not banned have answered. The verdict does not rest on that: each named machine is asked which seat it holds, and one that does not say counts for every seat of its region for which no other answers.

**Cost.** A subcommand makes one more request, and waits up to a second if only one region answers.

**Test.** `a_holder_does_not_pass_for_a_spare_on_the_word_of_a_banned_machine` in `crates/waybill/tests/seats/vacating.rs`.
