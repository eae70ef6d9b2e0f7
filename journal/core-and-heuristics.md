# The safety rules as a type that knows no heuristic

**`Core` holds the order's safety rules. It is told when to act, and reports what it did as `Effect`s. Each heuristic borrows it
through a `View`, and `Order` is the only code that joins the two.**

## The problem

[Two folders](safety-and-liveness.md) had kept the heuristics from writing the rules' state, but everything was still one type.
`Order` had 33 fields and 194 methods in 25 files, and 29 files formed one import cycle. The rules called a heuristic in 34 places, so
a reader of `seal.rs` could not tell what a timer might do to a vote. A heuristic that read the `Order` around it had to be copied,
updated and stored back, which was the borrow checker saying that these were two types.

## Options

Only the last was built.

| | |
|---|---|
| The rules call the heuristics through a trait | The imports become acyclic, but the 34 calls stay where they were. |
| Heuristics compare the core's state before and after each call | It needs no effects, but a ballot or a restart of a peer leaves no trace to compare. |
| **The rules queue effects, and their caller takes them after each call** | Chosen. It is how the gateway's layers return results. |

A borrowing view had been rejected before, because heuristics read each other. Only two things turned out to be read by nearly all: the
heartbeat interval and the patience. Those moved to `Network`, with the links' measurements. The other uses are now arguments, such as
`&Repair` for whether the replica is stranded. Eight fields of a peer's state that no rule relies on became its `Gossip`.

Two values still pass from the heuristics into the core, and any value of either is safe: the head start, and the bits by which a message
says whom its author does not hear. A vote is encoded before it waits for its fsync, so the bits cannot be added on the way out without
changing what is sent. The core also lends its random numbers to the ballot timers, so that seeds keep their meaning.

`Order` dereferences to `Core` for the 21 questions that involve no heuristic. Forwarding them would have added about 80 lines.

## Results

| | Before | After |
|---|---|---|
| Methods of `Order`, and their files | 194 in 25 | 53 in 2 |
| Methods of `Core`, and their files | | 155 in 12 |
| Calls from the rules to a heuristic | 34 | 0 |
| Lines in `src` | 6,582 | 7,040 |
| Instructions for `latency "calm, all 60" --seconds 2`, in millions | 1,849 | 1,827 |
| Instructions for `order --seeds 25`, in millions | 1,296 | 1,299 |

The instructions were counted by callgrind, in the dev profile. The first version took 3 to 4% more than before, largely because it works out
whom it hears before every message that it handles. Computing two limits on silence once, and not for each peer, won that back.

Histories did not change. We compared a hash of each seed's whole trace, for 2,000 ordering seeds, 500 with an operator, 200 on narrow links,
40 without each of eight rules, and 30 seeds of a whole cluster.

**We meant the crate to come out no longer, and it did not.** The boundary has to be spelled out: the effects and their handling, the view,
read-only accessors, and a method of `Order` for each call that changes the core. `Core` is also still one type in twelve files. Its
parts have types of their own, but nearly every rule reads the lanes, the boots and the disk.

## Scripts and the model

Each of the eleven removable rules has a golden script, and a test requires that the script fails without the rule. In three the simulator's judge then
stops the story. In the other eight the record differs at the step that the script explains, since the harm itself would take several more faults.

The model that first checked the rules is now [`order-model`](../crates/order-model/README.md). Its protocol and adversary were only reformatted, with a few names changed. Its
tests replay every recorded failure. Of the clean runs in its results, one of 300,000 schedules was repeated and gave the same totals; the 15 million were not.
Reading it showed one thing that we had let pass: **the model's first ballot has a proposer, and the code's has none.** Only the simulator
checks that shortcut.

## One client, and one histogram

The two blocking Redis clients differed in how they dialled, and in whether an error reply is an `Err`. The crate `client` has the rest, with `call` and `call_ok`.
The benchmark's own connections are not blocking, and stay apart. The benchmark and the nodes' reports share one sparse histogram. The gateway keeps an
array of counts, because a hash map would cost every command more than an addition.
