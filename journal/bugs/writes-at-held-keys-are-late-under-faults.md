# Writes at held keys are late under faults

**Open.** Found by the simulator's seeds. At `b53518ac`, 61000124 and 61000559 showed it.

The judge wants an answer within 1.5 s of that to the last older request across shards. Under faults some writes take 1.6 to 4 s. None has had a wrong answer, and turns end after 10 s.

**Cause.** Each time that a line turns a write away, it earns a second, whoever is ahead. A place lapses within 0.5 s, so a write whose commits are slow is passed by younger ones.
A first attempt has no place at its decider's keys. The commands behind it on its connection wait with it.

**One cause is fixed.** A later attempt's place at its decider lasted about a commit. With a holder that was 200 ms slow, it had always lapsed before the decision, and steady rivals kept the write waiting for its whole 10 s.
From level 3 that place lasts as long as a hold. If its gateway dies, rivals wait 0.7 s for it. The test is `a_write_keeps_its_turn_in_its_deciding_shard_while_a_holder_is_slow`.

**What was tried for the rest.**

| A turn earns time | Result |
|---|---|
| Never | No late answer, but errors in 7 calm seeds of 32 |
| While the request keeps its place | Late answers in 6 stormy seeds of 100, against 7, and errors in one calm seed |
| Unless the gateway has had to resend to any shard within 3 s | About 170 stormy seeds of `--only --crossings` gave 6 failures, against 9. Many faults cause no resend at that gateway |

None was kept. Not built: a shard could say whether the request ahead is older, and only that would earn time. It would match the judge, but would probably refuse writes with no fault, as the first did.

**Test.** `known_bug_a_write_at_held_keys_is_answered_in_time_though_a_holder_is_slow`. It is a scene, since any change sends a seed down another path.
