# `lost --put-back` did not ask a machine that had been replaced

**Fixed.**

- **Found by** an independent test of recovery.
- **How it showed.** A scheduler's node froze at the first of 10 pushes, and a spare took its seat. The jobs were put back. The machine woke, the scheduler pushed the other 9 through another node, and they ran twice.
- **Cause.** Only the present holders were asked whether pushes might be waiting there. And a holder without an HTTP port was cleared by a `PING`, which a node answers when it is cut off.
- **Fix.** It asks every machine of a region in which a seat has changed hands, and any through which a job was taken. One is cleared if it runs as a spare or refuses connections. A machine that sends no report must answer a read of every shard.
- **Cost.** A machine that is switched off for good needs a ban, or `--grace`.
- **Test.** `history::lost::nothing_is_put_back_while_a_machine_that_was_replaced_is_silent`.
