# Judging real time

All three checkers now demand one serial order that keeps real time, for every read and write on every key.
They add real time to the graph of constraints that they already had, as a chain of instants. Wrong clocks
earn only the allowances that the promises state.

## The problem

The checkers encoded the old contract: causal order for a connection, a pool, a token or a reconnect. A read
could miss another client's acknowledged write, and no checker objected. Linearizable reads were judged one
key at a time, which cannot see a pipeline or an `MGET` that is out of order across shards.

With the new judges, the old gateway failed with no fault at all:

| Checker | Result |
|---|---|
| Simulator, calm seeds 0 to 99 | 77 had no serial order or wrong order times, and 15 more answered after 1.5 s |
| `waybill check --calm`, 15 s | 15,913 of 85,892 reads were stale |
| `scripts/audit --faults none`, 15 s | 14,254 of 151,808 reads and writes defied real time |

## How real time enters the graph

An edge from every answer to every later call would be quadratic. Each *audience* gets a chain of instants
instead: an answer points to the next instant, and an instant points to the calls that were sent after it.
With right clocks there is in effect one audience. The allowances are other audiences, and not exceptions
inside the search:

- While a minority of clocks is wrong, each region is an audience, and an answer reaches the others one trip later.
- While most are wrong, each run of each node is one in the simulator. `check` cannot see restarts exactly, so it
  keeps each connection, each pool, and each shard's writes.
- A `READONLY` connection is an audience of its own.

A cycle shows only if some reader happens to look in the right place. The simulator also knows each write's
order time, so it demands that a write is stamped above all that its audience had been shown, and that a read
misses nothing below that.

**Who pays the trip.** The simulator's hopping clients wait for it. Those of `check` do not, and the judge allows for
it instead, only around a clock fault. Waiting would have needed the clients to know about the faults, and
on separate machines they cannot.

## Taking the rules out

`crates/sim/tests/mutations.rs` removes the commit wait, the read floor, the clock's proof, and the rule to read
the clock after a request has arrived. Each was caught within the first six stormy seeds. After later changes, the commit wait took 120. The test counts only a cycle
in what clients saw. The simulator's look inside a replica would have caught the missing commit wait at once, and proved
nothing about the judge.

## What the new judges found

- **A cancel that was repeated for ever**, in 38 of 500 stormy seeds. A parked `WB.ONCE` that a repeat superseded was cancelled
  after its last outcome, so its session never came to rest. Our first guess, a pop that parks and is served in one
  message, was a real race but not this one.
- **A long pipeline answered late**, in 1 of 500. The gateway parsed 2 MiB at a time, and each part got a fresh deadline. We first
  blamed a read that waited past its deadline, because the late write stood behind one.
- **Quorum reads that starved**, in 2 of 700 seeds, of which a tenth use that setting. Each repeat of a stale part waited for a
  new quorum, and so overshot the time that its gateway had chosen. A repeat now skips the quorum.
- **Quorum reads do not make the clock needless across shards.** We made the clock's bounds wrong on purpose, by trusting wall clocks that
  were 100 ms apart. With quorum reads, 9 of 60 calm seeds still broke: a pipeline of reads, or an `MGET`, saw a later write in
  one shard and missed an earlier one in another. Its parts agree on one order time, and order times were then out of real-time order.

[Since fixed](waiting-writes.md): in 2 of 4,200 seeds, both rolling restarts of five regions, a node that had just started refused the later writes of a
mixed pipeline with `TRYAGAIN`. Its own replicas were not ready, and the detours used up the 700 ms in which a write may be sent.

The judges had three faults of their own. An `EXEC` that was aborted unsent counted as a write, which bound a `READONLY`
connection to real time. A held write's `ERR` counted as a failure. And a failing seed took some 15 s to explain, because the
search for a cycle began again from every point behind it.

## One crate for `check` and the simulator

`history` holds the calls and answers, the table of commands, the model of Redis, and the graph with its search. All but the
model were written twice before. It did not make the code shorter: the two checkers and the new crate came to 9,040 lines, against
9,029. One parser for both is longer than either's shortcuts were.

Each judge keeps its own index of the calls. The simulator checks an order that the replicas claim, so it can run any command
on the model. `check` sees no such order, and relies on the shape of its data to handle millions of operations.
The audit still shares nothing, on purpose.

## Two seeds that failed

In cluster seed 500073 a write on the cluster address was applied behind a refused write to its slot. It was sent 1.26 s after the last `UNKNOWN` on its
connection, and refusals end after a second on a connection that never pauses. The judge allows for that limit, but it took a later `MOVED` for a new
cause of refusals, which a redirect is not. That was the judge's mistake, and it is fixed.

In cluster seed 403679 every node restarts while all traffic to one region is 80 ms late. No node then knows that link's usual RTT, so that
region's clock is 40 ms behind. A read there misses a write that another region acknowledged 18 ms before. That client changed region faster
than the link, which [the clock assumes](../docs/internals/clocks.md#what-is-still-assumed) that none does. The judge allows a client's trip only when a wall
clock is wrong, and so is stricter than the promise here. We have not changed it.
