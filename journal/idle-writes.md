# Writes that change nothing, and turns at `WATCH`

## Answering a write as a read

| Option | Verdict |
|---|---|
| Try every such write as a read first | No. Each pop of the hot queue would wait for the pops ahead of it, and then take its commit. |
| Send the read and the write together | No. The write could take a job after the read had answered nil. |
| Let the replica decide when a batch arrives | No. A batch has a place in its session, so it cannot leave the log. |
| **The gateway guesses from the last reply** | Chosen. The replica's rule for reads is unchanged, and a wrong guess costs one read. |

A list that has given a job in the last 1.5 s is never tried. Its pollers would spin at a thousand reads a second, and each job would wait for a read and then a commit.

A tried script gives up at its first write, and at any key that it has not declared. So it waits only for writes to its keys.

The simulator judges a nil pop or `SET NX` that is in no log as a read of its keys, which may never be stale. One whose answer was lost is no hole in its pipeline, if nil would have been right.

Medians in ms from us-east, us-west, eu and ap, on two local shards with other writes going on:

| | Before | After |
|---|---|---|
| `LPOP` of an empty list | 120/120/143/153 | 1.5/1.3/1.8/1.2 |
| `SET … NX PX` that fails | 120/120/144/154 | 0.9/1.0/1.3/1.1 |
| `EVAL` of one `GET` | 120/120/144/154 | 1.3/1.2/1.0/1.0 |

## Turns

Four regions each looped on `WATCH`, `GET`, `MULTI`, `SET`, `EXEC` for 12 s. They won 72, 27, 0 and 0 times, and now 18, 17, 17 and 14. **Fairness costs a third of the total**, since far regions' turns are longer.

Failing a transaction that is out of turn would be simpler. But nil would then no longer mean that a key has changed, so it is put off and sent again instead.
Turns are among nodes, so a region whose contenders use more nodes gets more.
