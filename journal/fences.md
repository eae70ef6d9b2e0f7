# Refusals end as the error leaves, and no node redirects

**Decision.** When a write fails, so does every later write of its connection to that slot which reaches the node before the
error leaves. The error leaves no sooner than 250 ms after the write came. A refusal prolongs nothing. No node sends `MOVED`.
The rule is `gateway/src/pipeline/fences.rs`.

## The problem

A slow pipeline and a busy shared connection send the same bytes. Once a write has failed, serving a later one leaves a hole for the
first, and refusing all later ones takes the second down. So a node can give two of three things: an answer within 1.5 s, service after
the heal, and no hole. `WB.HOLD` gives up the first, and `WB.WRITES STRICT` the second. The default tried to keep all three, with
nine durations and a list of client libraries ([bug 13](bugs/README.md)). It now gives up the third, as Redis does.

## The options

The first five rows are single runs of 38 workloads of six stock clients, on a busy machine. The last is this code, with 32 workloads.

| Cut | Rule | Last failure after the heal | Refused over 1 s late | Pushed twice |
|---|---|---|---|---|
| 2 s | Refuse for 10 to 41 s (`da9cfe78`) | 34.7 s | 31 | 0 |
| 2 s | Stall (`clients.hold`) | none | 0 | 0, but 3,278 jobs listed in vain |
| 2 s | Fence | 0.0 s | 0 | 0 |
| 10 s | Stall | none | 0 | 3,036 |
| 10 s | Fence | 0.4 s | 0 | 0 |
| | This code | 0.3 s | 0 | |

Stalling turns safe errors into timeouts and silent duplicates, and so does closing the connection. The fence's price is that all six
pipelines that took 5 s to send had a hole. Under `STRICT`, one of 7 s has none.

`MOVED` put the pushes of ioredis and Lettuce out of order in four moves, with no fault. Without it, none of five cluster clients was
harmed. A client that never reloads its slots pays a hop. `status` says so as a note and not a warning: only clients can end it, and a
rollout that waits for health would wait for ever.

## What the trial had wrong

- It ended a fence at the first moment with no unparsed input. Workers that share a connection always have a command behind a blocking
  pop, so a slot could stay refused for good. A fence now ends at a position in the input.
- It gave every client a tab behind `TRYAGAIN`, which costs redis-py its `TryAgainError`. Only go-redis gets one, and only in a
  pipeline's first reply. That also replaces the `UNKNOWN` which [disguised a refusal](pipeline-retries.md).

## When has input arrived?

Seed 39800454 had a hole. Behind a blocking pop the node had left 1.4 MB in the socket, and the fence ended in the middle of that.
Two flags said that a socket had more: one that any read cleared, and one that the end of each line of sockets set. The error made the connection
a writer, so it changed lines between two reads, and had neither flag for one turn.

Now there is one flag. The look at the socket just before an error sets it, and only a read that empties the socket clears it. With that alone, the seed
replays as before up to the hole, and is clean. The second flag and its rule are gone.

Our first guess was wrong for the seed, since simulated sockets are boundless, but it is a hole on real ones. What a full socket cannot take waits in the
client, and the socket looks empty for a moment when it is read again. So a node now reads on while an error waits, up to the 32 MiB that a connection may have queued, and the 250 ms count from when it
was last behind with the socket. An error may pass its deadline by 50 ms for that. On real sockets that [proved too little](bugs/stalled-pipeline-got-holes.md), so the fence now also stands while the rest arrives.

## Load

A write that found its shard's window full was refused after 750 ms, unless replies ahead of it flowed. Now each commit of that shard
counts like such a reply. In a test, eight writers that each fill the window all succeed over 3.2 s. A node whose queue is full takes one
command of up to 64 KiB from each connection while the shard commits, and leaves the rest unread. Neither needs a timer.

A client that has hung up gets no more time, since it may have sent its write again elsewhere. A pop is still refused once it would be late.

These are the pops of `admission::at_twice_its_load_a_shard_keeps_its_pace_and_strands_few_jobs`. Waiting has a price: pushes that are no longer refused take some of the pops' share.

| Who waits | Pops a second | p99 | Jobs listed |
|---|---|---|---|
| Nobody | 302 | 1.1 s | 0 |
| All but pops | 189 | 1.2 s | 1 |
| **All** | 258 | 1.8 s | 5 of 2,854 |

At first a batch that had been sent again counted as a commit, which prolonged waits in the middle of a fault.
The simulator's judge had to learn the rule, since ten of 260 seeds waited over 1.5 s. It counts from the last commit that a node heard
of while a client waited for that shard. Asking whether the window was full at that moment failed seed 96.

### Clients that time out

An independent check sent 600 pushes of 50 KB at once from stock go-redis, over links of 5 MB/s, beside one light connection. Each row is one run.

| Rule | Answered OK | Applied more than once | The light connection's longest wait |
|---|---|---|---|
| `da9cfe78` | 41 | 0 | 0.75 s, and refused |
| Wait without bound | 600 | 91 | 7.7 s |
| **Wait until the library's `late_after`** | 75 | 0 | 1.9 s |

go-redis gives up after 3 s and sends the write again, so any longer wait can end with two copies. The wait is now unbounded only for ioredis, node-redis and Lettuce,
which repeat nothing by default, and for clients that give no name and do not look like go-redis. New connections also went ahead of all that had ever written. They now join the end of the line.
