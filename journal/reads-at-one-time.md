# Reads at one time

**Decision.** A gateway gives each read that overlaps another a time, from its own node's clock. The replica answers as of that time, from old versions if it has
passed it. An outdated read is repeated as of the time that it lacks. Repeats in the future remain only for reads that no old version serves.

## The problem

A connection's reads must not go backward. Each replica answered as of the moment when the read reached it, so one slow hop gave a late answer, which outdated the
answers of hot keys behind it. On 240 machines the replicas ran 3.1 reads for each that was sent, and the median read took 2.3 s. Any client that shares one connection
meets this.

We expected to see the repeats on one machine too. But there the replicas ran only 1.01 to 1.07 reads for each, while the connection fell 18 s behind. The cure for repeats
had become the limit: a connection with a backlog gave every read a floor in the future, the lead grew towards 256 ms, and only 256 reads were in flight.

## Options

| | | |
|---|---|---|
| Keep a lead for as long as a connection streams | Every hot read waits for the slowest recent hop, and a loop must track that. [It was tried](hot-reads.md), and left a median of 66 to 134 ms | Not built again |
| Snapshot the keyspace on a grid of times | It would serve scripts and `SCAN` too. But each write after a snapshot copies a row of 128 slots and a path of a tree | Not built |
| Keep versions of every key, while any read comes late | One streaming reader could triple the cost of a shard's writes: see below | Built, in `25b4f0e4` |
| Keep versions, with no clock at the gateway, and repeat as of the needed time | Nothing new is assumed, and no read runs more than twice | Built. It is what a node without a proof does |
| **Keep versions of the keys that are being read, and choose the time first** | Overlapping reads rest on the proof across shards | Chosen |

## The design

**A version is positive evidence.** It says that a key held this from one time until another. An undo log would instead say that whatever it does not list is unchanged, and
every flush, sweep, move and restore would have to be in it. Here a missing version only gives a later answer, which the gateway's old check of validity handles. So there is one hook, in
`Writer::prepare_change`, and no rule for the time of a slot's *take*: a key's stamp moves with it, and what it held at a time does not depend on where.

**A version is a reference count.** Entries were copy-on-write already, for checkpoints. A large collection pays one path for each envelope that edits it. A long string would be copied whole, so it has no versions.

**Only keys in demand get versions.** We guessed that a version would add 0.2 µs to a write, and at first kept them for all keys. It is more, unless the key is written several times in an envelope
(`cargo run --release -p waybill-keyspace --example versions`, one run on a busy machine):

| Nanoseconds for a write | With no version | With one |
|---|---|---|
| `INCR` of 10 keys | 208 | 246 |
| `RPUSH` to one list | 105 | 181 |
| `INCR` of 200,000 keys | 556 | 1,890 |
| `HSET` of 200,000 keys | 656 | 1,949 |
| `RPUSH` to 1,000 lists | 143 | 1,847 |

So each read with a time sets a bit for its key, which lasts 10 to 20 s, and other keys pay only for testing theirs. A key's first read can now miss, but a key that is seldom read is seldom written in those few milliseconds.
The bits also replaced the timer that switched versions on.

**One trap.** Two lanes can have envelopes with one time, and the second then gets a stamp that is a nanosecond later. Its run may have been seen in another shard with the earlier stamp. So a version ends
at the envelope's order time, and not at its stamp.

**A repeat in the past needs no clock.** The first answer held at a time that was late enough, and the repeat's time is later still. So quorum reads use it too.

**The window had to grow.** 40,000 reads a second over a hop of 20 ms are 800 in flight. It now grows to 2,048, but beyond 256 only while the oldest read has been out for under 100 ms.
A longer queue at a slow replica would only get reads refused.

## Numbers

In the simulator, one connection streams 5,000 reads a second of two keys that are each written 400 times a second, over hops of 2 and 10 ms
(`cargo test -p waybill-sim --test cluster read_load -- --nocapture`).

| | p50 / p99, ms | Reads run for each sent |
|---|---|---|
| `GET`, before | 42 / 86 | 2.31 |
| `GET`, now | 10.7 / 10.8 | 1.00 |
| `LLEN` of a growing list, before | 40 / 82 | 2.37 |
| The same, now | 10.7 / 10.8 | 1.00 |

`taskset -c 0-7 waybill measure streamed` on real processes. Other work kept the machine's 32 cores at a load of over 70, so these hops were slow. One run of each:

| Reads a second | Before: p50 / p99, ms | Now | Reads run for each sent, now |
|---|---|---|---|
| 1,000 | 12.6 / 86 | 11.1 / 28 | 1.00 |
| 10,000 | 1,325 / 2,067 | 15.1 / 40 | 1.00 |
| 40,000 | 9,380 / 18,425 | 20.2 / 43 | 1.00 |

Later runs at 40,000 a second, at loads of 40 to 70, had p99s of 26, 47, 64, 39, 37 and 83 ms. The last four used an independent client. So the target of 50 ms is met in some runs on a crowded machine, and not in all.
On a quiet one, three runs at `68d6df58` had p99s of 30, 34 and 28 ms, with 1.00 reads run for each. We have not timed `mixed` since these changes.

`waybill bench mixed --small-keys --keys 100000 --connections 64 --duration 5` has Zipf keys and many overlapping reads. It ran through gateways, with 16 nodes and the generator on 8 cores of a machine at a load of over 100. One run of each:

| Operations offered a second | Before: reads done in each second | Worst p99 of a second, ms | Run for each offered | Now: reads done | Worst p99 | Run for each |
|---|---|---|---|---|---|---|
| 100,000 | 82,000 to 101,000 | 259 | 1.14 | 89,000 to 90,000 | 65 | 1.00 |
| 300,000 | 138,000, falling to 44,000 | Over 1,670 | 1.06, with most of them late | 196,000 to 335,000 | 635 | 1.00 |

## Whether the simulator would notice

We planted two flaws by hand, and ran default seeds from 0. A replica that used the version before the right one broke the serial order in seed 0. One that did not end an answer's validity with its version broke it in seed 9.
Four rules have switches: `ReadTimesCoverTheClock`, `ReadTimesNeedProof`, `QuorumReadsIgnoreTimes` and `VersionsEndWithTheOrderTime`.

## What is still weak

- A stream of read-only scripts, or of `DBSIZE`, on hot keys still takes the old path. In the simulator's scene it runs 1.7 reads for each, with a p99 of 66 ms (2.1 and 72 before).
- The loop that steers the lead is still there, for those.
- A write to a key that is being read with times costs up to 1.7 µs more.
- An absent key shares its stamp with its slot. So its answer is late if another key of that slot was removed after the read's time.
