# Uploads share a window that counts nothing itself

**Decision.** The upload window is told what is in flight, from the session's open batches, so it has nothing that could leak. It
measures in bytes. Uploads take turns: half of the pace goes to the oldest, and half to the one with least left. This stands.

## The leak

The window had a counter, which went up for each fragment and down when its batch was answered. A batch can also be *given up*:
when its shard is restored, or when a cut outlasts the session. That path forgot the counter. The window then looked full for
ever, and its node refused every write of over 2 MiB until it restarted. An invariant checked the counter, but no test
gave up a fragment.

One more decrement would have fixed it. We removed the counter instead. Summing the open batches costs a few hundred additions for each
132 KiB, and nothing for other writes.

## Starvation

The upload with least left went first, because equal turns make all uploads too late in an overload. So four clients that kept sending 2.2 MB
shut out a held write of 8 MB for all of its 20 s.

We tried three orders in the simulator, each for 20 s of virtual time and with one seed. A short write has 2.2 MB.

| | Least left first | Oldest first | **Both in turn** |
|---|---|---|---|
| 8 MB beside four held short writers, at 5 MB/s | refused after 20 s | 1.7 s | 3.1 s |
| Short writes without a hold that succeed, beside a stream of held ones of 15 MB, at 10 MB/s | 36 of 37 | 7 of 20 | 23 of 25 |
| Short writes that succeed when six clients without a hold overload 5 MB/s | 25 | 25 | 22 |

Each pure order starves somebody. Taking turns starves nobody, and cost a tenth of the work done in the overload. At 5 MB/s, though, half of the link is too
little for a short write without a hold, and those fail beside a long one as they do with the oldest first.

The turns keep no list, which could leak as the counter did. They remember the two favourites, and forget one that does not come back when
it was told to.

## Uploads in calm weather

The simulator's `--uploads` sends nearly every write in fragments of 16 bytes. Each was paced as if it had the full size, so a gateway
could send about 60 a second, and calm seed 7 timed out. The window now weighs a fragment by its size.

Seeds 7028, 7084 and 7112 give a session an outbox of 30 bytes. Each fragment was answered with the number of bytes that had arrived,
and those replies filled the outbox. The session stalled, the reference came back void, and its write ran out of time or had been
passed by the next. A fragment that is simply appended now has an empty reply.

## Wrong guesses

- **Turns were first counted in fragments.** A turn of 100 bytes then alternated with one of 132 KiB, and small uploads starved each other.
- **Short fragments first taught the window too.** With little in flight, any jitter shrank it to one fragment for each commit. Now only full ones count.
  One rolling seed with large values showed both.

## What is left

[The window still takes jitter for a queue](uploads.md#what-is-left), and a write that is too large for its links still needs a hold.
