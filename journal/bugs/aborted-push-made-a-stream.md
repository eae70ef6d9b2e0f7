# An aborted push made the stream of a take with three pairs

**Fixed.** No release had it.

- **How it showed.** A `WB.TAKE … OR … OR … BLOCK` waited. A `MULTI` with an `HSET` and a push to its third list was aborted, and left that pair's stream behind. An independent check found it, in 3 of 3 runs. No job was lost.
- **Cause.** The shard looked for a list's stream beside it among the take's keys, which are all the lists and then all the streams. So it checked the first stream, and promised a job in the third.
- **Fix.** Only a take of one pair is promised a job. The others get theirs a commit later, as those of two pairs always did.
- **Test.** `a_take_of_several_pairs_is_promised_no_job` in the machine.
