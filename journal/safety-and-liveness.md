Replaced by [core-and-heuristics.md](core-and-heuristics.md): the rules are now a type of their own.

# Keeping the heuristics from the safety rules' state

**`order` has two folders. `safety/` holds the rules. `liveness/` holds the heuristics, each a type with private state, and
nothing in it gets `&mut Order`.**

## The problem

The commit rule shared a file with three heuristics, and any of them could have written any field. `is_due` looked like a
predicate but also set a timer, and one caller dropped its answer. A reader could not tell which code had to be right, and
which only had to be quick.

## Options

| | |
|---|---|
| Two structs, with the rules' state in one | The cleanest, but it rewrites every rule, and the rules are what [the model](../crates/order-model/README.md) covered. |
| A view that borrows the fields that a heuristic may read | Heuristics also read each other, so the view would borrow the very one that is being updated. |
| **Heuristics read `&Order`, and return advice** | Chosen. The rules keep their code. A heuristic that reads the `Order` around it is updated as a copy. |

Timers became an `Alarm` that is set by a statement of its own.

## Checking it

The ordering simulator is deterministic, so its totals show a change of behaviour. Over 1,500 seeds they went from 29,211
commits, 17,980 seals and 10,187 starts to 29,207, 17,980 and 10,186. We did not trace the difference. A few timers are now set in other
cases, and fetches are numbered for each lane.

`Order::check_invariants` runs after every step of both simulators. It looks only at the ends of each run of envelopes,
since a run can hold thousands and every envelope is at an end at some step. It is off while a safety rule is removed on
purpose, so that those tests still show that the judges notice from outside.
