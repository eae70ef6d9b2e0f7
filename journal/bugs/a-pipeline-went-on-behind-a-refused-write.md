# A pipeline went on behind a refused write

**Fixed.** Independent checks of limits and of recorded requests found these cases.

## A strict pipeline, behind a limit

- **How it showed.** `WB.WRITES STRICT`, then three pushes, of which the second had 17 MiB or was an endless script. The list had the first and the third.
- **Cause.** Only `TRYAGAIN`, `UNKNOWN` and `OOM` counted as failures. Any other error was a reply.
- **Fix.** `wire::is_refusal` names the errors of limits and permissions. The gateway ends a strict pipeline at one, whether it or a shard
  gave it. From level 3 on, the shard voids the strict writes that were already on their way, as it does behind `OOM`.
- **Rejected.** Ending at any error: a client's `EVAL` after `NOSCRIPT` would fail for ever under `strict_writes`.
  Awaiting the outcome of each script needs no level, but costs a commit for each.
- **Wrong guess.** The first list had every `EXECABORT`. The simulator showed that the retry after a lost `WATCH` was then refused. That error counts as nil does.
- **Cost.** A connection under `strict_writes` must reconnect, or send `WB.WRITES`, after such an error too.
- **Tests.** `pipelines::fences::a_strict_pipeline_ends_at_*` in the gateway, and `a_limit_cuts_any_pipeline_and_another_refusal_only_a_strict_one` in the machine.

## Any pipeline, behind a limit

- **How it showed.** The same three pushes left the same hole without `WB.WRITES STRICT`, where Redis would have taken all three.
- **Fix.** `wire::is_over_limit` names the refusals for a size or a cost. They raise the usual fence, and from level 3 on the shard voids what is already on its way.
  `NOPERM`, a plain `CROSSSLOT` and a transaction's syntax errors raise none, since Redis gives those too.
  Nor does `ERR string exceeds maximum allowed size`: with it, the pipelined comparison with Redis failed.
- **Cost.** Such an error waits 250 ms.
- **Wrong guess.** The list first had the bare code `TOOCOSTLY`, so a script that returned an error of its own with that code failed the writes behind it. It now has the three texts.
- **Test.** `a_write_that_costs_too_much_stops_the_later_writes_to_its_slot`.

## Any pipeline, behind a write that is too large to parse

- **Cause.** The parser dropped what it had read, so the write had no slot.
- **Fix.** Its error carries those words, and the slot of their first key is fenced (`front/client/refusals.rs`). In a transaction that happens at `EXEC`. The error waits while the rest of the request arrives, for 1.5 s at most.
- **Undone.** A fence for all slots failed 115 other callers' writes on one shared connection.
- **Cost.** Those callers' writes to the same slot get `TRYAGAIN` for 250 ms. In a database other than 0, that is all their writes.
- **Its other keys** were at first not fenced. Now it stops all slots if it has several, or if a key was skipped, as any failed write across slots does. To parse on for the keys would delay the error, and gain only where they share a tag. A transaction counts all its writes.
- **Tests.** `a_write_that_is_too_large_to_parse_stops_the_later_writes_to_its_slot` and the one that follows it.

## Any pipeline, behind a write that arrived slowly

- **How it showed.** Three pushes got `UNKNOWN`, `TRYAGAIN` and 1. The end of the second, of 3 MB, came after the first error had left.
- **Cause.** A refusal behind a fence raises none of its own, so that a busy connection is served again. The third push came too late for the first fence.
- **Fix.** A write that was still arriving when the error left raises its own fence.
- **Cost.** Its error waits 250 ms.
- **Test.** `pipelines::fences::a_write_is_refused_if_only_its_beginning_came_before_the_error`.
