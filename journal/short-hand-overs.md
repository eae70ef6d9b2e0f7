# A late *take* is declined, and writers that outrun a copy are braked

**Decision, which stands.** *Give* names the time by which *take* is due. From then on every replica of the giver asks the taker to decline, and the
slots return once that has committed. The copy is kept, and the move tries again. If passes stop shrinking, gateways slow the connections that
write to the heaviest slots. [docs/moves.md](../docs/internals/moves.md#how-a-hand-over-is-kept-short) describes it.

## The problem

A hand-over lasted as long as its last pass, and nothing bounded that. On real processes it took 4 s with an `LREM` in a queue of 100 MB, and
9 s when the driver died. A pass that did not shrink counted as caught up. A value of 15 MB went as one envelope, and stalled the taker's
other slots on narrow links.

These are the scenes of `sim/tests/cluster/late_takes.rs`, in virtual time, in the four default regions. A commit takes 120 to 155 ms.

| Scene | Hand-over at `22c94c3` | Now |
|---|---|---|
| The driver is killed at *give* | 1,011 ms | 316 and back to the giver, then 124 |
| `LREM` in a queue of 10 MB, links of 8 MB/s | 1,515 | 119 |
| 6 MB written just before *give*, links of 5 MB/s | The move had not ended after 20 s | 316 and back, then 119 |
| `COPY` of 1.5 MB ten times a second, links of 5 MB/s | 600 | 119, with that slot's writes stopped. The scene now renames the value, since an equal copy is no longer sent. |
| Four writers of 0.8 MB/s each, links of 2 MB/s | 1,496 | 142. They wait up to 3.5 s, and a light writer in the same slot up to 586 ms. The move takes 14 s, and took 3. |
| A value of 15 MB, links of 5 MB/s | The taker's own writers get `UNKNOWN` | Their slowest write takes 195 ms |

## How to bound it

Only the chosen row was built.

| Option | Why not |
|---|---|
| Every replica sends the last pass | Each would need the snapshot that the taker has, while the driver's passes go on changing it. And it does not bound the size of that pass. |
| *Give* fails if too much has changed | The replicated state would have to count changed bytes. One `COPY` of a few bytes makes megabytes. It does nothing for a dead driver. |
| A short lease, and a new driver finishes | The lease, an `Open`, the pass and *take* come to over 500 ms, and the new driver sends changed keys whole. |
| Refuse for good, and start a new move | It throws the copy away, so a large move under steady faults would never end. |
| **Decline one *give*** | One mechanism for every cause. It needs no judgement of why *take* is late, and no replica waits to see whether it is. |

A decline that comes after *take* does nothing, so it can be sent before anyone knows of a failure. That is what keeps the bad case at three
commits. It also tells the other replicas of *take*, so *release* needs no driver either.

The taker records the time of the *give* that it declined, and each *take* names its own. Starting a new attempt would not do: a driver that is
behind could open one, and send *take* for slots that the giver serves again.

Then every last pass had to be able to be short. The whole ledger, and all unsettled items, used to go with *take*, so a large ledger would
have been declined for ever. They are now sent as differences in every pass. So are lists and streams that change in several places, and large strings.

## How to slow the writers

| Option | Why not |
|---|---|
| The giver voids writes | A void stalls the gateway's whole session, and can fail other clients' pipelines. |
| A rate for each gateway, or each slot | A light writer queues behind a heavy one. |
| Hand over a few slots at a time | It does nothing for one hot slot. |
| **A rate for each connection, on the heaviest slots, that falls until it works** | The driver cannot know how many connections there are, or how much each byte that they send changes. So it measures, and in the end stops them. |

The first version began at 8 MB/s, and the scene with four writers took 22 s. Beginning at a quarter of the copy's own rate made it 12. It also
charged a write its full size, so one value of 1 MB held its connection for seconds, and seeds with large values got `TRYAGAIN` with no fault.

## A wrong guess about the window

Parcels are 128 KiB, and a window that watches their commit times replaced the fixed 2 MiB. On links of 5 MB/s, the taker's own writes still
took up to 580 ms, depending on the driver's region. We blamed the window, and tried in turn to pace it, to shrink it at the first small delay,
and to grow it slowly after that. Each helped, and none cured it.

The cause was in `order`. A heartbeat passes the chunks of large envelopes, and announces them. The last chunk of one envelope cancelled the
wait for the next, which was queued just behind it, so the receiver fetched that one again. The copies lengthened the queue on that one link,
which the driver's own commits did not show. These are the slowest writes in 18 runs, at 3, 5 and 7 MB/s and six starting times.

| Window | Before that was fixed | After |
|---|---|---|
| **Paced, and shrinking at 75 ms of delay** | 579 ms, in one run | 237 |
| Also shrinking at 25 ms, to what the path has carried | 761 | 217 |
| Also growing slowly after the first delay | 583 | 217 |

Twenty milliseconds did not pay for the further rules, and they were never committed.

## The duel of drivers

In seed 96 with `--moves` at `22c94c3`, the taker's outboxes were tiny, so it voided the second parcel of each burst. The driver then sent them all
again, and ignored the answers to the earlier copies, which were the ones that succeeded. So it seemed to hear nothing, and let its lease
lapse. The next driver began a new attempt, and did the same. A driver now heeds every answer, and sends again only when no copy is on its way.
`a_move_ends_though_the_taker_voids_most_parcels` plays this.

Seed 7 was a strict pipeline whose fourth write had waited for two commits and a hand-over. The system was wrong to count the time from that
write's arrival, and now counts from the last reply ahead of it. `strict_pipeline` plays this.

## A *give* that was always late

In seed 4001044 a move stayed in its copy for ever. After its clock faults, the bounds on the cluster's clock were 500 ms apart. A write is stamped at the upper bound, and the
order's own clock jumps there only when one comes. The driver timed *give* by the order's clock, so each was stamped after its warning had lapsed. It now goes by the higher of the two.

We first blamed long head starts, and had the driver double the life of its warning after each miss. The seed still failed, and a scene with far regions passed without that.
With clock messages delayed by 350 ms or more a move still waits, since batches then miss their deadlines, and no write commits in time.

## Cancelling

A first `CANCEL` waited for the taker, and a second never told it, which left a copy that nothing freed. Before *give* there is nothing to
wait for, so one `CANCEL` now ends the move. We were about to give the giver a list of takers to tell. The map of owners already carries each
giver's last move, so the taker frees its copy when it sees that move ended, or a later one begun.

## What is still weak

- A brake that has fallen to zero refuses writes, with no fault. Two clients that each wrote 200 KB eight times a second over links of 2 MB/s came
  to that, since one such value alone makes a pass long. We thought that holding them only for the last moments before *give* would avoid it, and built that
  ("Try holding braked writes just before give"). It did not. In six runs of that scene, all six had refusals, with no hold and with holds of 300, 450 and 600 ms. That was 57 to 93 writes a run before,
  and 23 to 95 with the longest hold. The last write must commit, the pass under way must end, and the next must carry it, which takes about 950 ms there. The hand-over
  comes on top, and a write is refused after a second. Letting the last pass carry the value would break the 500 ms instead, whenever its driver died. So on such links one of the two bounds
  must give way, and we keep the one that covers all clients. A connection with a hold (`WB.HOLD`) waits, and is not refused.
- A brake slows every client of a heavy slot once it is tight enough, and a new connection begins with no debt.
- When a brake is lifted, its writers' backlog reaches the taker at once. With no limit on their pipelines, that overloaded links of 2 MB/s.
- A hand-over that is taken back pauses the slots for nothing, and the move then takes two seconds longer.
- The 500 ms are order time without an owner. A write also waits from just before *give*, and for its own commit.
