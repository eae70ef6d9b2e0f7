# Large envelopes travel in pieces, and deadlines follow progress

**Decision.** No message between replicas is large. A beat carries at most 128 KiB of envelopes, and the
rest goes over the bulk link in 32 KiB chunks. Every deadline is for the next chunk, never for a whole
transfer. State transfers and replies to gateways follow the same rule: bytes that arrive show life.
This stands, but a large write is no longer one envelope: [uploads.md](uploads.md) has since built the third option below.

## The problem

An independent check capped the links to two regions at 5 MB/s, wrote 60 MB, and cut the links for 3 s.
The shard wrote nothing more until the cap was lifted. An envelope was one message, which needed 12 s.
The receiver asked again about twice a second, each request queued another copy, and at 256 MiB the
sender dropped the link, along with the copy that was nearly through. Even without a cut, the envelope held
up its author's beats, so the lane looked dead. Neither simulator knew that a message has a size.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Scale the deadline by the size | It needs a guess of the bandwidth. Beats still wait behind the envelope, and a cut still loses all that has arrived. |
| Let the socket layer report progress | It fixes the deadline only, and the simulators do not run that layer. |
| Have the gateway upload a large write first, and then commit a reference to it | This is the only way to spare other writers the wait. But it needs replicated state for uploads, and a new meaning for a write's deadline. |
| Pieces, in `order` | Beats never wait, a broken fetch resumes from any replica, and the simulators run it. |

The author pushes the first 16 MiB unasked, so a large write costs no extra round trip until then.
A lane is not suspected while its next envelope arrives at 512 KiB/s or more. A slower lane is sealed,
since the whole shard waits for it: at that rate the largest request already takes two minutes.

## What the first version got wrong

With bandwidth in the simulators, the first version of the fix ended, but slowly:

| Case, in virtual time | The link needs | First version | Now | Cause |
|---|---|---|---|---|
| A restarted replica fetches 20 MB at 500 KB/s | 40 s | 107.6 s | 40.4 s | Its request took a detour, arrived three times, and was served three times. |
| Two 8 MB envelopes at 1 MB/s, after a cut | 14 s | 20.8 s | 14.4 s | Chunks for a peer that did not yet hear their source went by every path. |

Now a request is served once, and at most 256 KiB at a time takes a detour. The repeated chunks had been
visible in the golden script `rejoin` all along.

## The same mistake elsewhere

- **A paced transfer** wrote one value at once, and then slept for its cost. At 1 MiB/s a 12 MB value
  made the link silent for longer than its 10 s timeout, on every attempt. Bytes are now paced in slices
  of 10 ms. A second thread sends heartbeats while the sender digests a huge slot, and the sender waits
  for a stalled receiver in proportion to the state's size.
- **A gateway** dropped a link after 3 s without a whole response. A 6 MB job on a 1 MB/s detour never
  arrived. Part of a response now counts as a sign of life. That delivered the job, but the next write
  still failed: the gateway had switched between replicas many times meanwhile, and each switch
  queued the reply again. A replica now sends an outcome once on each link.
- **An envelope above 64 MiB** that arrived while the disk was behind was dropped from the buffer of early
  envelopes at once. The envelope that is needed next now always stays.

## Results

Four real nodes on a busy machine, with the default delays:

| | Before | After |
|---|---|---|
| A restarted replica fetches 60 MB at 5 MB/s | never | 13 s |
| A wiped replica copies a 12 MB value at 1 MiB/s | never | 12 s |
| From the heal to the next write, after 60 MB and a cut | never | 24 s and 40 s in two runs |
| No cap: p50 of eight writers of 1 MB, two runs | 116 and 93 ms | 97 and 109 ms |
| No cap: p50 of one writer of 8 MB, two runs | 200 and 141 ms | 172 and 182 ms |

Chunks to all peers share one pace of 400 MiB/s, which is 60 ms for three copies of 8 MB.
In the simulator, a 60 MB write on 5 MB/s links takes 12.4 to 12.6 s, crosses each link once, and gets no lane
sealed. 30,000 seeds of `order --narrow` were clean. With the rule `pieces` removed, seed 59 stopped the shard.

## What remained

Uploads have since dealt with all of these, for writes of more than 2 MiB.

- Writes behind a large one wait until it has reached a majority.
- A gateway sends an unanswered write again after a cut or a seal, and each copy crosses the links in
  full. In the run of 24 s above, two copies did.
- Copying 60 MB stalled the author's thread for 100 ms, twice, on that busy machine. That still got its lane sealed.
- A write must reach its replica within 900 ms. One that is too large to cross a slow detour in that time
  fails until a nearer replica is back.
