# Who decides that a spare takes a seat

**Decision.** Spares call holders, and holders only answer. Replicas judge whether a seat is vacant, and the log only settles their races. A copy stays in memory, so a new holder starts as any empty disk does.
[docs/internals/seats.md](../docs/internals/seats.md) has the steps, and [another entry](a-node-without-a-seat.md) the real process and its timings.

## The problem

Among 240 machines one dies every few weeks, and it waited for a person with the authority's key. [The rules of succession](former-holders.md) had made a replacement safe, whoever orders it.
But each one takes a replica away until the new machine has started, and a wrong one retires a sound machine. So what had to be designed was restraint: in a cut, in a lost rack, among racing spares, and beside a rolling restart.

## The options

Only the chosen ones were built. The others were rejected by argument.

| Question | Option | Result |
|---|---|---|
| How do spares find each other? | They call each other | A spare that joined by token is in no file, and one that is cut off from the holders would keep its claim |
| | **Holders pass their notices on** | One kind of call does all: liveness, claims, orders and findings. A spare that no holder hears has no claim |
| Who writes `Appoint`? | The spare, through a gateway | It needs a login and a session, and the log cannot see whether a lane's holder is heard |
| | **A replica, beside its batches** | It knows what it hears. No op or command is added |
| Where does the copy go? | To the disk, as a checkpoint | A disk with data and no boot is a new case for every rule of a start |
| | **It stays in memory** | The first fetch resumes from it, and the digests catch a copy of another founding. The checkpoint is written after the appointment |
| In what order does a drain go? | Appoint, then stop the holder | Peers would drop its links before it had sealed its lane or finished its clients' commands |
| | **Turn, stop, appoint** | The same turn serves `waybill restart`. The holder must return by itself if the spare dies, and does |
| Are `drain` and `replace` two things? | Two orders | They differ only in whether the holder answers, which the spare sees. **They are one** |
| When may the old machine erase? | When the news says *settled* | A generation that an operator raises in the file is settled from the start |
| | **When its successor says so** | |
| What is most of a region? | More than half of its seats and the spare | A region of one node could never use a spare |
| | **The spare counts for the silent seat** | |

Three parts of the first design were left out.

- **The region's word** for an empty disk, and the step in which a new holder tells its region. A bid needs a majority without it instead.
- **Deleting eras.** Old logs have them, and a machine that is put in by hand may keep its generation.
- **A turn that lasts until its holder is back.** A dead node would keep it for ever. It need only cover the stop, since no peer gets a turn while a lane is sealed.

No new time is named. Rounds, lapses and turns derive from `replace_after` and the timeouts of a dial and of a polite stop.

## What each rule gains

Each scene in `crates/sim/tests/cluster/spares.rs` passes with every rule, and fails as follows without one.

| Without | Scene | What happens |
|---|---|---|
| `SilenceNeedsWitnesses` | A node is down while its region is cut off | It is replaced as the cut heals |
| `SparesHearTheirRegion` | The spare hears one seat of four | It does not hold back |
| `PeersMustMissTheHolder` | Only the spare misses the holder | It does not hold back |
| `ManyMissingWaitLonger` | Two seats die, with `max_missing = 1` | It does not hold back |
| `SparesPair` | Two seats die, with `max_rebuilds = 1` | The second spare does not hold back |
| `NoticesLapse` | A spare pauses as it copies | The seat stays vacant |
| `AppointmentsAwaitEchoes` | One of three replicas is paused, and another loses its disk | The paused one returns, and commits its own replacement |
| `AppointmentsNameTheirGeneration` | Two spares ask at once | Both get generation 1 |
| `SeatsChangeInTurn` | Two of five replicas die | Both seats change at once |
| `StopsTakeTurns` | Two drains and two restarts in one shard | Two replicas stop at once |
| `DataOutlastsTheChange` | The successor dies before it starts | The old machine erases its data |

`AppointmentsRespectLevels` has a unit test instead, since a replica of an older release refuses the state.

## Wrong guesses

- We took a recent heartbeat for a vote. But a replica counts as present for a moment after it has died, and an envelope without a majority waits in its lane until the holder itself returns to commit it.
  So `Appoint` now waits for new echoes.
- Every silent seat was *held* for one round, since its replicas had not been asked yet. That would have raised a finding at each failure.
- The simulator's first deaths came at the time zero, before any shard was founded. The judge of waits does not know that a founding of three needs all three (stormy seed 208, in which the spare rightly did nothing). They now begin once the lanes have opened.
- Sweeps with resizing and upgrades failed twice for the simulator's own sake. Its spares kept an old file, and tried for ever to fill a removed seat (seed 2033).
  And it took a spare's refusal of a state whose level had just risen for a disagreement (seed 3056).

## What remains

**A second fault within a replacement.** Runs of real processes killed a peer just as a paused holder was replaced. The shard then waited 33 s for that peer, although the holder had returned.
A deadline on `Appoint` would not help: whichever envelope is the last can commit late, and the peer can as well die between the commit and the end of the bid.
The old machine's own word that it has retired could stand in for the third witness, if it had started in that seat. That changes a safety rule, and was not tried.

**A copy of the old shard.** An independent check replaced two of four nodes, and stopped all. It put one of those two, and a present holder, back to disks from before both replacements, and started only them and the other former holder.
They served, and handed out a job again. The shard took no writes 12 s after the rest had started.
The three see just what a power cut before the replacements would have left, and must start from that. So the promises counted a former holder's old disk as the shard's one bad disk, until [starts learned to wait](old-disks.md).

The simulator has no hellos, so former holders are heard there though real nodes refuse them. It never combines spares with a replacement by hand, and its spares learn of a revised file at once.
