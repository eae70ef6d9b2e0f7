# A large write is uploaded first, and committed as a reference

**Decision.** A gateway sends an op of more than 2 MiB in fragments of 132 KiB, as ordinary ops that change no key,
paced by how long their commits take. A small reference to them then takes the write's place in the order. This stands.
[sharing-uploads.md](sharing-uploads.md) replaced the order of uploads, and [waiting-writes.md](waiting-writes.md) the reference's own expiry.

## The problem

A 60 MiB push was one envelope. Every later write of its shard had to wait until that envelope had reached a majority,
and so did reads in other regions. Most of the time went there: a replica sends 400 MiB/s to all its peers together, so
three copies need 450 ms, which is what a reader in eu waited. The op also filled its gateway's window, so that other
writes through that node got `TRYAGAIN`. And copying it into an envelope could silence the node until it was suspected.

## The design

- The shard keeps the fragments in its replicated state, so they survive restarts and transfers. They count toward
  `max_memory`, and are dropped 5 s after the last one.
- The reference follows the last fragment at once. If any is missing, the reference is void, nothing behind it in the
  session is applied, and the gateway sends the write again as it does any void one. No promise rests on the fragments.
- An upload belongs to no slot. If the slot moves, the reference bounces, and the gateway uploads to the new owner.
- A copy lives for 0.7 s, so an ordinary write must leave within 0.7 s. That is too short for 60 MiB. A reference that
  leaves later carries its own expiry, which is the command's deadline.
- The bound on an answer stays. Without `WB.HOLD`, a write that cannot cross in time gets `TRYAGAIN` and is never
  applied. Extending the deadline while fragments commit was rejected: stock clients send a write again after two
  seconds of silence.

## Results

`scripts/measure large` on an idle machine of 32 cores, old and new in turn, three times. "Held" is the worst that any
of four bystanders was delayed. All times are in ms.

| | Took, before | after | Held, before | after | Bystanders' errors, before | after |
|---|---|---|---|---|---|---|
| 60 MiB, the first on its cluster | 1146, 1273, and one `TRYAGAIN` with a seal | 1153 to 1186 | 734 to 860 | 97 to 113 | 21 to 40 | 0 |
| 60 MiB, the second | 834 to 908 | 764 to 792 | 693 to 701 | 14 to 21 | 7 to 16 | 0 |
| 8 MiB, the first | 201 to 219 | 535 to 544 | 176 to 190 | 9 to 14 | 0 | 0 |
| 20 MiB at 5 MB/s, with `WB.HOLD` | 4552 to 4648 | 4485 to 4517 | 1286 to 1293 | 23 to 25 | about 630 | 0 |
| `LPOP` of 60 MiB, which did not change | 215 to 228 | 210 to 228 | 28 to 39 | 17 to 42 | 0 | 0 |

In the same runs the hot queue's capacity, over 4 s, was 557, 814 and 843 thousand pops a second before, and 780, 790
and 842 after.

## Wrong guesses

- **Doubling the window in each commit** held others up for 170 to 250 ms at 5 MB/s, in every upload. A queue shows
  only one commit after it began, and the head start hides its first 40 ms. Now the window grows by a sixteenth, and
  triples only for a write that would otherwise come near its deadline. Growing by an eighth still gave 112 ms in the simulator.
- **Fragments of 120 KiB fitted in a heartbeat**, and the window started anew at each change of replica. At 1 MB/s
  the simulator's upload then never ended. Fragments are now just large enough for the bulk link, and one that has to be
  sent again halves the window.
- **It would let us remove the order's own pieces.** It does not: a pipeline still makes envelopes of over 1 MiB.

## A baseline that was never renewed

In seed 1003139 a 4.5 MB write got `TRYAGAIN` with no fault. Its fragments took a steady 180 ms, and yet the window shrank from nine to one. They were
measured against the quickest commit since nothing was in flight, and short fragments of other writes had been in flight all along. The baseline is now
renewed whenever less than a full fragment is. A unit test of the window keeps the case. The seed itself had taken another path before this fix.

## What is left

- The first 60 MiB on a cluster still held a writer in eu for about 100 ms. We have not found out why.
- A first large write is slower than it was, since the window has to grow. 60 MiB uses nearly all of its time, and on
  a busy machine it can get `TRYAGAIN`.
- A write that is too large for its links and has no hold is hurried until it is refused. In the simulator, with earlier
  constants, that held others up for 130 to 460 ms, where the whole envelope had taken 1.4 s or more.
- On slow links only uploads of a few seconds were measured. A longer one will probe the link's limit now and then.
- The window takes any jitter for a queue. On 32 cores at a load of about 110, a `SET` of 16 MiB took 1.24 s, and a push
  of 63 MiB was refused.

## Growing only as far as commits have shown

On links of 4 MB/s a hurried window reached 15 fragments where 5 fill the link. Each prompt commit added two, though that fragment had been sent while few were in flight. The queue got the lane sealed,
and the copies that followed used up the retry. Two tests of large writes had passed narrowly, and failed once the tick and the quicker doubt of a link shifted their timing. Which of those did it was not traced.

Growth is now measured from the fragments that were ahead of the one that committed. In the scene of two clients with 5 MB each, these many of 12 tries succeeded, with no crash and with either of two:

| After a prompt commit, at most | Otherwise aims at a queue of | Succeeded |
|---|---|---|
| no bound | no bound | 1, 1, 1 |
| no bound | 200 ms | 1, 1, 0 |
| three times those ahead | 100 ms | 1, 1, 3 |
| **twice** | **100 ms** | 3, 2, 3 |
| twice | 50 ms | 3, 1, 3 |

These are single scenes, and were used to choose. The first window of eight still gets the lane sealed on such links, and a retry still wastes about one window.
