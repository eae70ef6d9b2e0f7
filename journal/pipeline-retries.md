# An error must not invite a repeat of an applied write

Its rules for refusals and redirects were replaced by [fences](fences.md).

**Decision.** A command that finds its connection idle gets `UNKNOWN` in place of `TRYAGAIN` if a write behind it
may be applied. The rule is in `Pipeline::retry_is_unsafe`.

## The problem

With one shard down, an independent review saw a go-redis pipeline push to a healthy shard three times. In go-redis 9.24,
`pipelineReadCmds` returns the first command's error as that of the whole pipeline, and a `TRYAGAIN` there sends all of it
again. The source showed three more things.

- The first command may be a read, a `WATCH` or any other. Later errors are ignored.
- A `TxPipeline` is sent again if `EXEC` gets `TRYAGAIN`. That is safe, since nothing was applied.
- It is also sent again if the first *element* of `EXEC`'s reply is `TRYAGAIN`. A queued `TIME` could give that on a node that had just
  started, so that error now discards the transaction.

## Options

None was measured: they differ in what they promise.

| Option | Verdict |
|---|---|
| Tell users to turn retries off | The guide does, but a default client must not be harmed by our choice of error. |
| Refuse every write behind a refused first command | The replies stay exact. But on a shared connection, one shard's outage would refuse writes to all the others. It would break `WB.HOLD`, and a later write may have left already. |
| Change the prefix so that go-redis does not match it | It leans on one client's string comparison, and leaves the table of errors. |
| Say `UNKNOWN` | Chosen. It is always true, no stock client retries it, and no write is refused for it. The text keeps the reason. |

The protocol does not mark pipelines. go-redis sends one only on an idle connection, so only a command that finds its
connection idle is affected. The error waits for 20 ms of silence, as a cut's does, to see what is behind it.

## What it cost, and what is left

The simulator's judge allowed `UNKNOWN` only for writes under faults. It now holds this reply to every promise of
`TRYAGAIN`, and checks that a pipeline which begins with `TRYAGAIN` applied nothing. With the rule taken out, that
check fails 18 of 100 seeds. It also found a hole in the first version, in one seed of 600: a refusal that the
gateway makes itself, such as `WB.AFTER`'s, did not wait for the silence, and a write arrived just behind it.

A pipeline whose bytes stall for over 20 ms exactly between two commands looks like two pipelines, and the rule missed it.
It now misses [only a stall behind the first command](bugs/13-hole-in-a-pipeline.md#a-tail-that-is-repeated), or behind reads alone, and only if go-redis cannot be recognised. For a lone command we changed the prefix after all. A stall inside a command is seen.
