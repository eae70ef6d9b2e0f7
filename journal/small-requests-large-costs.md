# Small requests with large costs

[metering.md](metering.md) has since replaced the count of strain that is described here.

## The problem

In Redis a costly command stalls one server. Here a costly *write* stalls every replica of its shard at
the same moment, and again whenever the log is replayed, and a costly read silences a replica's beats
until its peers seal its lane. We first put a limit on each command: 16 MiB strings, 128 MiB replies, a
bounded `LCS` table, a glob matcher that never recurses. We thought that was enough. Tests over real
sockets showed that it was not, because limits on one command say nothing about a thousand.

| 20 to 40 KB of requests | Before | After |
|---|---|---|
| 1,000 pipelined `SETRANGE` to 16 MB, each with a `DEL` | a bystander's write took 26 s | 199 ms |
| 1,000 `LCS` in one transaction | 11 s | 319 ms, and one lane was sealed |
| 1,000 pipelined `GET`s of 16 MB, never read | the node stalled and was sealed; the client was never cut off | cut off |
| `MGET` of two 16 MB keys in two shards, 1,000 times each | no proper error | an error |

The bystander was in another region, where a write took 130 to 150 ms with no attack. One run each, at
load 100 on 32 cores.

## Writes: count the work

A clock cannot decide where to stop, since replicas must agree. So commands report **strain**: the work
that neither request nor reply shows, in rough nanoseconds, computed from contents alone. `LREM` counts
the items up to its match rather than the blocks it opened, because a replica that loaded a checkpoint
has different blocks.

- A batch that passes 32 ms of strain has its remaining ops voided. The gateway already knew how to send
  void ops again, so the pipeline simply spreads over several commits, with others' writes between.
- A transaction cannot be split. Past 256 ms its reads are skipped, which changes no state. If it holds
  more than eight writes that can strain, it starts with a snapshot and is rolled back instead.

We considered a snapshot before every transaction, which would be simpler. It makes each following write
copy a path, 3 to 25 us against about 1, and redis-py wraps every pipeline in `MULTI` by default. Refusing
at the gateway by counting commands was rejected too: a thousand `LREM`s on short lists are harmless.

## Reads: pace them, and take the first answer

A replica now makes at most 4 MiB of replies and strain in a turn, and newer reads go ahead of those put
off. That alone did not fix the third row when the key was on another node, and the reason was a bug
that needed no attacker. While a large answer is on the wire no frame completes, so the link looks
silent; the gateway asked another replica under a new id, and ignored the first answer when it came. The
next link was slower still. For 8 s every read timed out. A read now keeps its id, and the first answer
from anywhere counts. Each connection also has a window of reads that starts at 16, grows to 256 on small
replies and shrinks to 8 MiB's worth on large ones. These two went in together, so we do not know how
much each does alone.

## What is left

One command can still take as long as its data: `KEYS`, or `LREM` or `LPOS` over ten million items. Many
connections at once can each spend their share. Both cost time, as they would in Redis, and can get a
lane sealed.
