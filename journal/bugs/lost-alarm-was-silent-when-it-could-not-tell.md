# The `[[lost]]` alarm was silent when it could not tell

**Fixed.**

- **Found by** an independent test of leased and delayed jobs.
- **How it showed.** With an `into` pattern that also fitted a queue's leases, a scheduler lost a job and `status` stayed `HEALTHY`. `waybill lost` advised a larger history, though that was whole. Of a list from which workers had leased 96 jobs, it said that no job had left.
- **Cause.** A stream that has changed counts as a gap, so the job was beyond reach, and the alarm never reported those.
- **Fix.** Such jobs raise `blind-alarm` for an hour, and those in a gap do from the second look on. `lost` names the stream, and says that leases and moves are no takes. Takes that were too old for the history when the alarm started raise nothing, or every restart beside a busy queue would.
- **Test.** `history::lost::an_alarm_whose_keys_include_a_stream_says_that_it_cannot_tell`.
