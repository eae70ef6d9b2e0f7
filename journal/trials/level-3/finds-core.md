# The core

Finds on release 0.2.0. Run a script with `. ./env.sh; PORT=20000 python3 SCRIPT`. Causes are by reading; nothing was built.

## K1. The retry of `WB.ONCE id FCALL` is refused as "another command". No fault. P28, P64
- **What.** `WB.ONCE id FCALL take 1 jobs` pops a job. The shard then fills. The same request now gets "ERR this WB.ONCE id was already used with another command", and not its first reply. A client that takes a new id for that runs the function twice.
- **How often.** Every time. Control (the same code by `EVAL`): the first reply comes, exit 0.
- **Cause.** gateway/src/pipeline/plan.rs `digest` leaves the appended `Grant` out only for `eval` and `evalsha`. For `fcall` it hashes `is_full`, `is_confined`, `is_admin` and the permissions. So by reading, a shard that stops being full, growth from one shard to two, and an `apply` that edits the user do the same. It is not J8, where the gateway answers `OOM`.
- **Fix.** Drop the last argument of every scripting command from the digest.
- Script: once_retry_of_fcall_is_called_another_command.py

## K2. A half-closed client gets no reply to a blocking command that need not block, and the writes behind it are dropped. No fault. P86, P38
- **What.** With a job in the list, `BLPOP jobs 5; RPUSH log x; QUIT` and then `shutdown(SHUT_WR)` gets no bytes at all, and the push never runs. `BLMOVE` and `XREAD BLOCK` do the same. Redis runs and answers everything. The job stays in its list, so nothing confirmed is lost.
- **How often.** Every time. Control (`LPOP`): exit 0.
- **Cause.** gateway/src/front/client.rs `end_input` and `send` call `withdraw_blocking_pop` and `stop_parsing`. pipeline/command.rs `is_blocked` is true from parsing on, before the shard has found the list empty.
- **Fix.** At the end of input, withdraw only a command that `has_waited`, or when it first parks.
- Script: half_closed_client_loses_commands_behind_a_ready_pop.py

## K3. Subscribers within their limits make another client's `PUBSUB CHANNELS` fail. No fault. P18, P104, P23
- **What.** At 180,000 channels, `PUBSUB CHANNELS` gets `TOOCOSTLY`, even with a pattern that has three matches. With that pattern it fails at 120,000 too.
- **How often.** Every time. Control (60,000): exit 0.
- **Cause.** machine/src/state/execute.rs `read_long` hands `Group::PubSub` back to `read`, which makes a meter with the usual limit, so `max_work` never counts.
- **Fix.** Pass the long meter to `audience.read`.
- Script: many_subscriptions_fail_pubsub_channels.py

## K4. (Worst) A job that its worker read and finished is listed as in doubt, if the connection resets within 0.3 s of the pop. P44
- **What.** A worker gets a job by `BLPOP`, sends `HSET job state done`, reads that reply, and dies with a later reply unread. The job is listed `in-doubt`. job-queue.md gives that label only if "the connection broke before the client sent another command". P44 excepts only Jedis's resets, whose cure in the changelog is to send `PING` first. Requeueing without a look at the job's state runs it twice.
- **How often.** 6 of 6, every run. Control (it dies 1 s later): 0 of 6, exit 0. First seen by _record.py.
- **Cause.** host/src/clients/delivery.rs confirms a reply only after two looks (50 + 250 ms). Later input does not shorten that. On a reset, gateway/src/front/client.rs `note_break` uses `unread.read_in_turn()` only if `closes_with_reset(library)`, so `disconnect` doubts every pop of the last 0.3 s.
- **Fix.** In `note_break`, confirm through `read_in_turn()` for every library, or for every reply that was written before the connection's last input came.
- Script: finished_job_is_in_doubt_after_a_reset.py

## K5. A node that has just restarted says that `notify-keyspace-events` is empty (minor). P105
- **What.** `CONFIG GET` gives "" just after a start, though the setting is `KEA`, and is right 2 s later. By reading, a library that is no admin and sets the present value as it reconnects then gets `NOPERM`.
- **How often.** A race that showed in every run. Control (ask 3 s later): exit 0.
- **Cause.** gateway/src/front/commands/notifications.rs `is_harmless`, and it seems `config`'s `GET` too, go by `owners().event_classes()` before any shard has been heard. B5's slot map has the same root.
- **Fix.** Defer both until a shard's map has come, or answer `TRYAGAIN`.
- Script: restarted_node_forgets_notification_setting.py

## K6. `CLIENT ID`s are given again after a node's restart (minor, arguable). P100
Ids are unique among open connections only. A restarted Redis does the same, but here the cluster goes on. Every time; control (no restart) exit 0. The ids show a counter that starts anew at each start (`Profile::number`, not read). Fix: mix the start's number in, or say so. Script: client_id_is_reused_after_a_restart.py

## The records
- The earlier episode checker (ep1.log; `-without fleeting`): 49,843 requests, 31 faults, 31 moves. 671 episodes explained, 1 undecided, none unexplained.
- _record.py (rec1.log, rec2.log): 109,614 requests, 22 faults. It showed K4 to K6. Run 1's 3,528 "doubled" fit its blind requeue of K4's entries; run 2 allowed for listed entries, and had none.
- **Untraced:** run 2 lost 3 acknowledged members of a sorted set (5454, 5458, 5462), which look like one `BZMPOP COUNT 3`. That fits KNOWN 1.17 (a node is killed, and then its worker dies unread), which this load allows. Not repeated, and the record was not kept.
