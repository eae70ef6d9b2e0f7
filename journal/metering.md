# One meter for every request

Its fixed limit on work was replaced by [long requests](long-requests.md).

**Decision.** Each request gets a meter that counts work, reply bytes and stored bytes, the same on every replica.
The layers below the commands charge it, so a command cannot forget to. A request that exhausts its meter is refused
with nothing changed. Work that no single client asked for, such as waking blocked pops, goes in steps.
[docs/limits.md](../docs/reference/limits.md) has the limits.

## The problem

[The first design](small-requests-large-costs.md) had each costly command report its own "strain", and marked those
commands in the table. An independent review went round it three ways. `LMOVE` was not marked, so a 52 KB `MULTI`
that moved a 16 MiB item froze all four replicas for 4 to 6 s, and a larger one did so for 107 s after a restart.
Pops were exempt from the limit on a transaction's replies, so one reply outgrew a frame. And `WB.ONCE` replies and
woken `BLMOVE`s passed `max_memory` by gigabytes, because only commands marked as growing were checked.
Each hole was a command that someone had judged harmless.

## Options

| Option | Verdict |
|---|---|
| Mark more commands | The same design, with the same holes for the next command |
| Apply an envelope in resumable steps | It keeps heartbeats going, but other writes to the shard still wait for the whole request, and reads and snapshots must cope with a half-applied envelope |
| Clone the keyspace before each request, and roll back to the clone | Each write after a clone copies a path of the tree: 3 to 25 us against about 1 |
| A meter in the access layer and the iterators, with an undo log of keys | Chosen |

When the meter is exhausted, iterators end early and writes do nothing. A command needs no code for that: it returns
some reply, which is thrown away. A lone command can be stopped only before its first change, so it needs no undo log,
and it has to search before it edits; the closure that edits is given no meter, and so no iterator. A transaction keeps
each key's old entry, which costs a reference count. A script can use the transaction's path as it is.

`DEL` must never be refused for its cost, and a `DEL` of a million keys cannot take under 100 ms. So the size of a
request is limited too, and a lone write's meter does not count what that size bounds.

One push can wake any number of blocked pops. Sending the surplus back to their gateways would have used an existing
mechanism, but dismissing a waiter costs about as much as waking it. So their lists go on a backlog, which is part of
the replicated state. While there is a backlog, any envelope may change keys that it does not name, and reads allow for that.

## Wrong guesses

- **The first prices were up to eight times too low.** `KEYS *` was charged 32 ms and took 266, and `HGETALL` took 238,
  because each entry misses the cache. Loading a leaf's entries in a tight loop first lets the misses overlap. With
  that and higher prices they took 46 and 40.
- **The first write after a snapshot is the costly one**, since it clones a leaf. A `DEL` of 131,071 keys took 225 ms
  and an `MSET` of 50,000 took 152, which is why a command may name only 25,000.
- **The fuzzer found what reading had not.** `INCRBYFLOAT` checked that a 16 MiB string was UTF-8 before it checked its
  length, and a `MULTI` of those took 26 s. The meter cannot see computation inside a command, so the fuzzer builds its
  requests from the command table, and covers new commands by itself.
- **A search through a list was four times its price**, for the same reason as `KEYS`, and got the same cure.
- **Refusing late is costly too.** On a cluster, `KEYS *` over two million keys ran to its limit, held a node for 110 ms
  and got lanes suspected. A command that is sure to exceed its limit is now refused before it starts.

## Results

All runs shared 32 cores with other work, at a load of 25 to 65. `costliest` times `State::apply`, or a read and its
encoding, just after a snapshot, on a shard with two million keys and some huge values. Each figure is the median of five.

| Request | ms |
|---|---|
| `MULTI` of 30,000 `HSET`s, refused and rolled back | 59 |
| `MSET` of 25,000 keys | 55 |
| A pipeline of `LMOVE`s of 16 MiB, for each envelope | 42 |
| `RPUSH` of 60 MB | 41 |
| `DEL` of 25,000 keys | 39 |
| `LREM` that misses in 8 million items, refused | 35 |
| The slowest of 23,307 fuzzed requests, by seed: all were transactions | 93, 61, 97 |

Earlier runs of the fuzzer found 111 and 103 ms, both in transactions that carried tens of megabytes. Their allowance
was cut. An earlier run of the known requests, at load 65, had a median of 85 ms at worst and one run of 114.

On a local cluster of four regions, where a bystander's writes are 0.18 s apart with no attack:

| | Longest gap for a bystander's writes | Lanes suspected |
|---|---|---|
| The 52 KB `MULTI` of `LMOVE`s | 0.18 s | 0 |
| The largest `KEYS`, `HGETALL`, `LRANGE`, `MULTI` and `DEL` that pass | 0.17 to 0.20 s | 0 |
| One push of 16 MiB to 200 blocked `BLMOVE`s; the replica peaked at 176 MiB | 0.36 s; 0.46 in a later run | 0 in the later run |
| `RPUSH` of 60 MiB, four times | 0.72 to 1.31 s | 5, 0, 0, 2 |
| The same after the serving path was rebuilt; the first got `TRYAGAIN` | 0.27 to 0.90 s | 4, 0, 0, 0 |

The meter is not free. In 150 alternating runs of `costliest ordinary`, the median difference for each command was:

| | `RPUSH` | `LPOP` | `HSET` | `SET` | `GET` |
|---|---|---|---|---|---|
| Before, ns | 183 | 217 | 489 | 346 | 109 |
| Added, ns | 5 | 24 | 46 | 13 | 2 |

## What is left

A write of tens of megabytes missed the 100 ms, though applying it did not. It is now [uploaded](uploads.md) ahead of its
place in the order. A `DEL` of more than 25,000 keys is still refused.

The meter bounds one request, and one envelope. It does not share a shard fairly among many costly requests. Cancelling
blocked pops is counted but never put off, so thousands of clients that each wait on hundreds of keys, and leave
together, can still make one long step.
