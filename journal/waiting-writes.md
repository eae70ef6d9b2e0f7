# A write's time runs from the last reply ahead of it

**Decision.** A command has 1.4 s from its arrival or from its connection's last reply, whichever is later. It may leave its
gateway until 0.4 s before that, in a copy that runs out by then. A pipeline that crowds its node is left unparsed, and
is not refused. This stands.

## The problem

A write had to leave within 700 ms of being parsed, whatever it was waiting for. That followed from two numbers: the answer is due
after 1.4 s, and a copy of a batch lived for 0.7 s and had to be dead by then. But a write waits for those ahead of it whenever it
changes shard in a strict pipeline, follows a read or a claim, or meets a move. On a node that has just restarted, each such step
is a trip to another region.

So a healthy cluster said `TRYAGAIN`, with a text that blamed a missing majority.

| Seed at `22c94c3` | What happened |
|---|---|
| 781220004 `--sets --scripts` | Its node had just restarted. A pop stood behind five steps, whose replies came every 100 ms, and was refused 0.7 s after it arrived. |
| 785200025 `--redirects --scripts` | The third write of a strict pipeline, behind two commits that took 534 and 252 ms on a detour. |
| 100325 | It no longer fails at that commit, where it takes another path. It was recorded with the first one's cause. |
| 7074 and 780220043, with scripts | A different rule. These seeds give a node 8 KiB for commands, and a script counts for 2 KiB. So the audit's fourth write was refused as an overload, though nothing else was running. |

The judge excused some of this. It let a strict pipeline fail behind enough commits, by a formula of 45 lines.

## The design

The limit of 1.5 s exists because stock clients send a command again after 2 s of *silence*. A connection that is getting
replies is not silent. So each reply gives all the commands behind it another 1.4 s. That is one number for each connection. It
replaced a similar rule for pipelines of reads alone, which went through the whole queue.

- **A write behind others is never refused early.** If it is too late to send, it waits for the next reply. If none comes, it fails with those ahead of it.
- **After a failure, replies earn nothing.** Otherwise a connection that uses a dead shard and a live one would have its errors
  drawn out, by 1.4 s for each reply from the live one. Writes that only wait their turn [have since been spared](admission.md#one-failure-never-ended).
- **A copy runs out at its writes' earliest deadline**, if that is sooner than 0.7 s. Uploads had an expiry of their own for this, which is gone.
- **A node that is stopping goes on sending for its grace period**, which is 60 s. With 2.5 s, a long strict pipeline was still refused in a polite restart.
- **Once half of a node's memory for commands is in use**, a connection that holds more than a thousandth of it is not parsed until it has shrunk.
  That wait counts toward its commands' time, so an outage is still answered in one go.

## Options

Each row is seeds 0 to 119 of rolling restarts with moves and scripts, where no error is allowed. A change of code sends a seed down another path, and the
first row had sets too, so compare only the counts.

| | Seeds that failed |
|---|---|
| `22c94c3`, whose judge also excused strict pipelines | 12 |
| Replies give more time, but a write still leaves within 0.7 s of the last | 7 |
| **The same, and it may leave for 1 s, in a shorter copy** | **0** |

The seven were refused after 0.7 s in which their connection had no reply. So replies alone are not enough. `ee1cae7` had tried the shorter copy
alone, and [one rolling seed in 1,000 still failed](gateway-layers.md#answering-within-15-s), without moves. It would do nothing for a long pipeline.

We did not let a lone write's own progress, such as the commit of its claim, extend its time. Its client sees none of that.

Nor does a write leave in its last 0.4 s. One that is refused is safe to send again, and one that ends as `UNKNOWN` is not.

## What the longer pipelines then showed

- **A held write waited for its region's replica until its hold was over**, though another replica took writes. Such a pipeline used to
  be refused anyway, which hid this. In the last 1.4 s of its hold, a write now takes the detour.
- **A failure could reach backward.** A cut had ended, a write got `MOVED`, and the refusal behind that reopened the old cut, which
  turned the `MOVED` into `TRYAGAIN`. The commands between an end and a reopening are now spared. Seed 192 with redirects and scripts shows it at `22c94c3` too.

## Wrong guesses

- **A stopping node first capped the deadline itself.** The last write to leave then had 0.4 s, and could end as `UNKNOWN` in a polite restart.
  The cap is now on when a write may leave.
- **Only input in the gateway's buffer first counted as held back.** What waited in the socket behind it got a fresh 1.4 s, and one stormy seed
  was answered after 1.59 s. Now everything counts that arrived before parsing went on.
- **Seed 7040 looked like a hole that uploads had made.** It was the judge's mistake. On a connection that never pauses, a cut ends a second after
  its cause, [as documented](../docs/reference/clients.md#pipelines). The judge took an `ERR` for a new cause, though Redis's own errors cut nothing.
  With that one line changed, `22c94c3` passes the seed.
- **Seed 228 with `--only --clocks` had a real hole**, from the same lapse. The node's monotonic clock had jumped by 700 ms, so its second was over early.
  We first had the judge count the second by the node's clock, and an independent check rejected that. A gateway need not tell a jump from a pause:
  it looks at a cut every 10 ms, and now leaves out any gap of over 100 ms between two looks. A shorter jump still shortens the second.

## What is left

- Another client's costly commands could get a pipeline across shards refused with no fault, as in seed 32003 with `--uploads --large-values`.
  [The shard now goes on with cheap ops](cutting-one-pipeline.md#costly-commands). Carrying the rest over to its next envelope would have broken the pipeline's order.
- A client whose timeout covers a whole pipeline, as go-redis's does, can now reach it while replies flow. It could before, in a bulk load.
- A pop that is answered over 2 s after it arrived is still listed as in doubt, even if replies flowed all that time. One that load has made so late [is now refused](admission.md#pops-that-would-be-late).
- A connection that never pauses can still leave a hole once its cut has lapsed. We see no way around that but to close it. A strict pipeline has none.
