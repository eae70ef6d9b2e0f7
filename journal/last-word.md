# A dead process leaves a last word

**Decision.** Each replica keeps, in memory that it shares with a child process, a message that says "my term has nothing after this envelope". The child
sends it once the node has died. The peers treat it as a promise without end, so nobody waits for the seal.
The rule is in `crates/order/src/safety/last_word.rs`, and the node's half in `crates/node/src/last_word/`.

## The problem

A [seal](failover.md) costs a trip for the last heartbeat, the patience, and two more trips. No vote can be much quicker, since a silent replica may be alive.
But most deaths are of a process, on a machine that knows for certain. The target for the slowest pop elsewhere was 175 ms.

| Slowest write elsewhere, over the four regions, in virtual time | ms |
|---|---|
| A region falls silent | 286 to 297 |
| A process dies, and closed links hasten the suspicion | 255 to 267 |
| A last word | 142 to 158 |
| A last word, with [pairs](nearest-commit.md) | 123 to 152 |

With a last word, the slowest write is an ordinary one of a shard that has three replicas left. The figures are from `waybill-sim latency "last word"`, before envelopes had a tick, which adds 1 or 2 ms.

On real processes, with 25,000 pops a second on a quiet 32-core machine, three runs each and in turn with `da9cfe78`:

| Slowest pop elsewhere, ms | `da9cfe78` | With a last word |
|---|---|---|
| us-west is killed | 310 to 315 | 177 to 178 |
| The same under `"nearest"` | | 160 to 161 |
| eu is killed | not run | 164 to 167 |

**175 ms is missed by 3 for us-west.** The last word is not to blame: with us-west gone, the p99 of all pops is 176, because every write then needs all three survivors.
The build that was timed also asked its witnesses ahead, which takes up to 50 ms off every write with one node in a region. These nodes held little data.

## Parent or child

The first design had a parent that ran the node. But then the pid that a user, systemd or a test has started is not the node. A parent can pass on SIGHUP and
the exit code, but not SIGSTOP, and `kill -9` would hit the one process that must survive. Every reader of `/proc/PID` would look at the wrong process too.
A child changes none of that. It ignores the signals that a supervisor sends to a whole group.

The price is in a container whose first process is the node: the kernel kills the child once the node is gone. The child has until the node's memory has been freed, which
took 10 ms for 64 MiB. With the node as pid 1 of a namespace, 11 kills of 12 were told, at a load average of 200 on 32 cores. A miss costs a seal.
It has not been run under systemd itself, only sent the signals that systemd sends.

## How the child learns of the death

A pipe is the usual way. But Linux frees a process's memory before it closes its files, and before its pidfd is ready. A robust mutex is released before that.

| From SIGKILL, three runs of a small C program on a busy machine | Robust mutex | Pipe |
|---|---|---|
| 64 MiB | 0.1 to 4 ms | 11 to 15 ms |
| 5 GB | 0.1 to 4 ms | 850 to 1,060 ms |

So a pipe would have passed every small test, and gained nothing on a full node. For the same reason a large node's links close only after it has long been sealed.

The mutex says only that one thread has died. We did not want safety to rest on that, so taking the word closes the page in the same atomic step, and a replica that
finds it closed panics before its envelope is polled.

## What the word must cover

The trial took the word "after the last envelope that left the process". That is too late. An envelope that has only reached the disk is held by the next boot, which can report it to a seal.
So `Order` hands over the word inside the call that writes the envelope, and no caller can get that order wrong.

The word then often names an envelope that never left, and the peers cannot use a promise until they hold all before it. So it brings the newest eight envelopes along,
as far as they fit in 12 KiB. We did not measure how often they are needed.

## How it travels

| Option | Why not |
|---|---|
| Dial after the death | Two or three round trips, which is the seal's time |
| A datagram to the QUIC port, with a MAC | It needs a key exchange of our own, has no room for envelopes, and fails where UDP is blocked |
| Hand the node's own link to the child | The state of TLS and QUIC would have to be shared with every write |
| No child: the peers take an orderly close for the word | Any proxy can close a connection of a living node |
| **A TCP link that the child keeps open** | Chosen. It has the usual hello and certificates. Only the kernel's probes cross it |

That costs a process for each replica, with a few MB of its own, and three idle connections. It wakes only to dial a peer that is away.
If a word is lost on one link, the other peers' heartbeats pass its promise on.

## How it is checked

The model has last words, and catches one that is stale or early. Two fifths of the ordering seeds leave them, and the cluster simulator has the feature `last-words`.
Our first switch for the rule left the word as it was when the term opened. It took 7,595 seeds to catch, since a peer ignores a promise that is behind one it has.
The switch now leaves out only the newest envelope. `crates/waybill/tests/last_word.rs` kills, pauses and signals real watchers.
