# No guessing under a hold

Under the cluster file's hold, release 0.2.1 guessed twice. It gave a held push `UNKNOWN` after 2 s if its library might time out, and it refused a write whose bytes equalled
one that the same host had just given up. Both were meant for clients that send a write again by themselves. Both [harmed clients that do not](bugs/guesses-under-a-hold.md).

A server knows a connection's bytes, its end, a shard's outcome and declared ids. A re-send and an equal new write look alike. So now:

1. What runs, and its reply, depend only on its own connection, the settings and replicated state.
2. Each request runs once at most. Two requests are one only by `WB.ONCE`, `unique_pushes`, `XADD IDMP` or a lease.
3. A hold never answers early.
4. A heuristic may choose a wait or add a ledger entry, and nothing else.

A library's name still chooses the longest wait under overload, and go-redis's form of `TRYAGAIN`. Both concern one connection, and give only a true error.

## Options

These are from a trial with 30 clients on a busy machine. Each figure is one run.

| Option | Result |
|---|---|
| Keep the guesses | 18 and 15 popped jobs discarded, 25 and 26 new increments refused, 17 and 28 cancellations undone. No re-sent plain push doubled, but three other scenes doubled 30 to 39. |
| Withdraw every write at a hang-up | It lost 0, 16 and 10 of about 30 pushes that had survived before, and still doubled 21. |
| **Keep only the leading requests that were sent and only add items** | None of those harms, and no push lost. Clients that re-send doubled 45 pushes, and none with `unique_pushes`. |

The trial also kept an `XADD` that trims. That could remove entries which were added after its client had left, so the command's row now excludes it.

## The price

A client that times out and re-sends with no id gets two runs. A paused Redis 8.8 doubled 30 pushes of 30 likewise. With stock timeouts, Sidekiq ran 38 of about 2,400 jobs twice, against 3 before.
With timeouts above the hold, Sidekiq, Huey, Dramatiq and RQ ran all 3,990 jobs once through six cuts.
