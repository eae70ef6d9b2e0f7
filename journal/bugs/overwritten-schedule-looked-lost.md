# The jobs of an overwritten schedule looked lost

**Fixed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** 40 scheduled jobs ran on Redis between the first import and the mirror. The `[[lost]]` alarm then asked for them to be put back, `lost --put-back` passed its checks, and all 40 ran again.
- **Cause.** The mirror renames its copy over the schedule, and every removal that was no move counted as a take.
- **Fix.** Only the commands with which a client can take an item count. The items of a key that is overwritten or expires went to nobody. A lone `DEL` may be either, so its jobs are still named, and `--put-back` objects to them. On a full shard the mirror now removes a key by an expiry in the past, and not by `DEL`.
- **Cost.** `lost` no longer follows a scheduler that takes jobs by storing the rest over its own schedule.
- **Wrong guesses.** That no deletion is a take. A transaction of `LRANGE` and `DEL` is a common one.
- **Test.** `history::lost::the_jobs_of_a_schedule_that_is_overwritten_are_not_lost_and_those_of_a_deleted_one_stay_out`.
