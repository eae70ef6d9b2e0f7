# Plans and tickets

**A plan, a ticket and a deadline say their cases with enums, and five overworked words have one sense each.** No behaviour changed.

## The problem

A review found that each new feature had put its flag in `Special`, a box beside the plan that had grown to 15 public fields, seven of them booleans.
Nothing said which could occur together. Tickets had the same habit: client 0 meant pub/sub, the highest client meant the courier, and part numbers
from 2^30 and 2^31 meant fragments and bindings. The largest duration meant that a command had no deadline.

## What became of the fields

We sorted them by who reads them, and when.

| Read | Was | Is |
|---|---|---|
| Before the work is sent | `claim`, `loads`, `spreading` | `Setup` |
| When the reply comes | `blocks_for`, `watched`, `splice`, `listing`, `cursor_tag`, `flushes_scripts` | `Finish`, an enum |
| By whatever treats some writes differently | `publishes`, `runs_script`, `is_once`, and `Change`'s `pops` and `takes` | `WriteKind` and `is_once`, in `Change` |
| Only to decide on a `MOVED` | `is_guarded`, `is_placeless` | `Redirection` |
| By the pipeline, which also sets it | `is_large` | A field of `Command` |

One enum for everything would not do, since a `WB.ONCE` can block, and an `EXEC` can have both scripts to load and replies to splice.

## What it costs

The plan grew by 16 bytes. `Command` did not, since `repeatable_since` changes only for a blocking pop, and moved into that pop's box.
A command counts its boxes against the limits on memory, and they are now smaller. So a node that is at such a limit takes slightly more blocking pops, scripts or transactions.

These are the gateway's instructions for each command, from callgrind, in the dev profile. The rig of `gateway/tests/pipelines` played the replica,
and we took the difference between runs of 3,200 and 9,600 commands.

| | Before | First try | Now |
|---|---|---|---|
| `LPOP` | 21,234 | 21,275 | 21,160 |
| `LPOP`, in pipelines of 16 | 8,567 | 8,625 | 8,497 |
| `BLPOP` | 22,344 | 22,148 | 22,042 |
| Local `GET` | 7,272 | 7,268 | 7,269 |
| Remote `GET` | 15,029 | 15,083 | 14,970 |
| Remote `GET`, in pipelines of 16 | 8,156 | 8,226 | 8,102 |

The first try built a `Command` and then marked it as large, which copied it once more. Without that copy, a pipelined command still cost 9 to 22 instructions more than before.
The rest came from inlining `Plan::bytes` and weighing a request once where it was weighed twice, which the old code could have done too.

The replays of 36 cluster seeds, 1.5 million lines in all, were the same before and after. Twelve of them forced scripts, uploads, pub/sub, or moves with redirects.

## The words

Each word kept the sense that had the most uses, or that the glossary already gave it.

| Word | Kept for | The others became |
|---|---|---|
| claim | A shard's, to slots | A `WB.ONCE` id's *binding*, a command's *setup*, a roster's *report*, and what a replica *alleges* to the judge |
| round | Reservations | A loop's *turn*, and an *audit* |
| notice | What a subscriber is sent | A vote's *overlap*, and a session's *restart* |
| grant | What a script may do | A copy's *time limit*, and an *accepted* password |
| hand-over | Slots | A receipt's *custody* |

The *unclaimed* ledger keeps its name, because clients type it. Earlier entries of this journal keep the old words.
