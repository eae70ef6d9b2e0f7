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

None was kept.

**A second attempt** built four rules, each behind a variable ([the patch](../trials/turns-only-behind-older-requests.patch)).

- `A`: a first attempt has a place at its decider's keys too.
- `P`: a waiting place lasts as long as a hold.
- `CAP`: a shard says when the oldest request ahead was born, and a write's time ends 1.4 s after an older one was last ahead of it.
- `L`: a write that has taken turns may leave 150 ms later.

The seeds are of `--only --crossings`. The trials' stormy sweeps began at 30, and were stopped once they showed no gain.

| Rules | The test below | Stormy seeds with a late write | Calm seeds with an error |
|---|---|---|---|
| None | Late | 33, 41, 50, 55, 59, 81, 96 and 98, of 100 | None of 24 |
| `A` | Not run | 41, 50 and 59, up to about 60 | None of about 20 |
| `A`, `P` | In time | 38, 39 and 41, up to about 50 | Not run |
| All four | In time | 39, 41, 59 and 67, up to about 70 | None of 32. Without `P` and with moves, none of 24 |

On real processes, on a very busy machine, `scripts/contend.py` got 38 errors with no rule and 35 with all but `P`, in about two minutes of the same scenes. redis-py's writes are refused after 1.6 s in any case.
So the guess was wrong that `CAP` would refuse many calm writes. It was not tried with a large `MSET` on a busy machine, whose time it would shorten.

None of these was kept either. They pass the scene, but the seeds fail about as often, since being passed is not the only cause. In seed 41, older requests had been refused or never answered, and their holds seem to have outlived them.
The product takes that for a turn, and the judge counts only until the older request's answer. `P` makes this worse, since the place of a refused request then keeps others waiting for 0.7 s.
A cure must also end what an abandoned request has left, sooner than its holds lapse.

A flat 1.5 s cannot be had without errors while requests with different deciders take three commits each in turn.

**Test.** `known_bug_a_write_at_held_keys_is_answered_in_time_though_a_holder_is_slow`. It is a scene, since any change sends a seed down another path.
