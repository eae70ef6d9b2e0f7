# Three requests were too costly at every try

**Fixed for `XGROUP DELCONSUMER` and Huey. Open for BullMQ.** Found by an independent test of the clients. Redis runs all three, and no client can divide them.

The times are single runs on a machine with four times more to run than cores, with `max_work` at 10 s. Only their ratios mean anything.

| Request | Redis 8.8 | Waybill | What was done |
|---|---|---|---|
| `DELCONSUMER` with a million pending entries | 0.9 s | 0.8 s | It was overcharged. From level 4, its work beyond the usual limit costs half, as that of other long requests does. That admits 1.5 million |
| Huey's script, with 600,000 due tasks | 2.8 s | 7.9 s | Its set-up takes 400 at a time, so no number is too large |
| BullMQ's removal of 200,000 jobs | 2.3 s | 4.9 s | Nothing |

**Why BullMQ stays.** Its price is not too high. Five of each job's six keys are absent, and those are charged only for the look-up. A lower price or a higher limit would stall the shard for seconds, and a longer queue would still be refused.
No option of BullMQ bounds a removal by count, and a set-up would have to rewrite its Lua. Its page says to `clean` first.

**Cost.** `DELCONSUMER` can hold its shard for twice as long as before, which is still less than a script may. Huey's scheduler moves at most 400 tasks a second, where its writes take under 2.5 ms.

**Tests.** `a_consumer_with_a_million_pending_entries_can_be_deleted` and `known_bug_one_script_can_remove_250_000_finished_jobs` in `crates/machine`, and `scripts/queues features huey`.
