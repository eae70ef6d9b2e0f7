# Putting the node's decisions under the simulator

**Decision.** `host` holds the check that a reply was delivered, storage policy and the derivation of settings. `node` and the cluster
simulator both run them. `node` keeps sockets, threads and files, and the simulator keeps models of those.

## The problem

The simulator did not link `node`, and so restated what `node` decided. It could find no bug in that code.

| | What shipped | What was simulated |
|---|---|---|
| Delivery of a pop's reply | Two looks at the socket, 250 ms apart, and a close that waits for them | The gateway was told 200 ms after the client had read the reply. `handle_acknowledged` was never called |
| Checkpoints | A schedule by the log's size, and a budget that slows writers | A timer, and no budget |
| Catching up | A pause after a failure, a repeated copy, and a loan that keeps envelopes | None of the three |
| Settings | `sync_gap` is the batch interval, and the commit margin is 7 ms more | At least 4 ms, and always 8 ms. Every shard was number 0 to its order |

## Delivery

`Delivery` was already pure, but the code that calls it decides as much: when a look is due, and when a socket may close. Moving only
`Delivery` would have left the simulator to restate that. So all of `Clients` moved, behind the traits `Connection` and `ClientSocket`, as `store`
is behind `Disk`. It is generic, so a turn makes no more calls or look-ups than before.

The simulated socket reports events by their edges, as the real poll does. A client's host acknowledges bytes at once or after 40 ms.
That alone would test little, since a simulated client read each byte as it came, and so an acknowledged reply had always been read. Some rude
clients therefore now *die slowly*: they read nothing for up to 200 ms while their host goes on acknowledging, and then it resets.

## Storage

The sequence of a catch-up was the body of a thread, which reached into the event loop through closures. We could have moved only `Budget` and
`Schedule`, and kept two copies of the sequence. But the earlier [planted bugs](planted-glue-bugs.md) were in the sequence, so it became a state
machine. `StoragePolicy` gives out appends, fetches and saves, and is told how each has ended. It sees every append, so it knows where a checkpoint
cuts the log, and the log's thread no longer has to be asked. What it no longer needs goes back to the caller, since freeing a state can take seconds.

The server does the same as before, but for three details. A lender's thread ends when its peer hangs up, and no longer sleeps through the loan's last 10 s.
A fetch that fails before any piece has come leaves nothing to resume. The remains of a broken fetch are freed after the next checkpoint, and not before it.

**A wrong guess.** At first every run had a log of 64 KiB to 1 MiB, so that it would have checkpoints. Calm seeds then got `TRYAGAIN`, and scenes that move
megabytes ran out of time. That was the budget at work: a small log is a fault. So only storms draw one, of 16 to 256 KiB. Other runs have the log that
ships, and get their checkpoints from a schedule whose least log is 0 in place of 16 MiB.

## Settings

`Settings` derives everything from a `cluster::Config` and a share of cores. The simulator builds that `Config` from its plan. It does not parse
TOML, because a file numbers a shard's lanes by the order of its nodes, and the simulator's judges take a lane to be a region. After the derivation it
shrinks a few limits that no file can set, so that a short run reaches them.

## What default seeds now catch

Each bug was planted alone in `host`, and run with `waybill-sim cluster --seeds 40 --keep-going`. Without a bug, seeds 0 to 199 passed. The former
simulator could catch none of these, since it did not contain the code.

| Planted bug | Seeds of 40 that fail | |
|---|---|---|
| A reply counts as delivered at the first look | 4 | `accounting`: a job is nowhere |
| Later replies are not delayed for a client that is leaving | 0 | The judge excuses doubt on a torn connection. A unit test of `Delivery` covers it |
| A checkpoint cuts the log one append too late | 15 | `progress` 11, `agreement` 2, `waiters` 1, and one failed assertion |
| Unapplied envelopes may take the log's whole budget | 10 | `progress` |
| A fetched state is saved although the log has overtaken it | 0 | The case needs a peer that turns up during the fetch with a longer log than the lender's. The scene in `overtaken_fetch.rs` has one, and every run now checks that no checkpoint takes a disk back |

Those seeds found no bug in the code that ships. They did show that three scenes had passed by the luck of their draws, and those were mended.

## What is still not simulated

- Stripes, the rate limits of checkpoints and transfers, digests, and a disk that is full or damaged. A checkpoint takes 1, 30 or 300 ms, whatever its size.
- A lender answers at once, and its bytes only delay the end of the fetch.
- No judge measures the disk against its bound. `waybill/tests/disks/bound.rs` does.
- The clock stands still during a turn, so the slices of `Clients` are never spent.

The move made the project about 750 lines longer, where we had hoped to save 250. The stand-ins were short because they left the hard parts out.
