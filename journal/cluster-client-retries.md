# Cluster clients re-send, and the server must not give them cause

**Decision.** A node uses `MOVED` and `TRYAGAIN` only for commands that were not applied, answers within 1.5 s, and
finishes a pipeline before it closes the connection. Re-sends after a crash or a freeze are beyond the server, so the
examples turn them off and repeat writes under `WB.ONCE`. [The guide](../docs/reference/clients.md#cluster-clients) has the settings.

## When each client re-sends

We read the sources of redis-py 8.2.1, go-redis 9.24.1 and ioredis 6.2.0, and the bytecode of Jedis 8.0.2. Then we put
a proxy at a node's announced address. For one `INCR` it dropped the connection after the write was applied, held the
reply for 7 s, or answered with an error. It counted how often each command arrived. Lettuce 7.9 was only measured.

With default settings, a single command is sent again after these. **Bold** can apply a write twice.

| | Dropped connection | Silence | `MOVED` | `TRYAGAIN` | `CLUSTERDOWN` | `UNKNOWN` |
|---|---|---|---|---|---|---|
| redis-py | **yes** | **yes** | yes | yes | yes | no |
| go-redis | **yes** | **yes** | yes | yes | yes | no |
| ioredis | **yes** | not in 7 s | yes | yes | yes | no |
| Jedis | **yes** | **yes** | yes | no | no | no |
| Lettuce | **yes** | not in 7 s | yes | no | no | no |

| | A pipeline whose connection drops | A pipeline with an error | A transaction whose connection drops |
|---|---|---|---|
| redis-py | **All of that node's part, even with no retries** | The failed commands | **Sent again** |
| go-redis | **All of that node's part** | Those with `MOVED`; **all**, if the first has `TRYAGAIN` | Not sent again |
| ioredis | **All, unless part of it was answered** | Those with `MOVED` or `TRYAGAIN` | Not sent again, once `MULTI` is answered |
| Jedis | Not sent again | None, not even for `MOVED` | It has none |
| Lettuce | **The unanswered commands** | Those with `MOVED` | Not tried |

The rule in [pipeline-retries.md](pipeline-retries.md) already covers go-redis's `TRYAGAIN`. Our first run had one
node, and wrongly cleared ioredis's pipelines: it does not repeat one after losing its last connection.

Three settings that look right are not. go-redis's `MaxRetries: -1` and ioredis's `autoResendUnfulfilledCommands: false`
changed nothing in the counts. With ioredis's `commandTimeout`, a command that had timed out after 5 s was sent again
when `TRYAGAIN` came after 7. The server could answer late pops with `UNKNOWN`, but the same timer can also fire during
a later attempt that looks fresh. So the example has a `socketTimeout`, which closes the connection.

## Three faults of ours

**A stopping node cut pipelines in two.** On SIGTERM it answered the commands that it had parsed, and discarded the rest.
go-redis took that for a broken connection, and sent the whole pipeline to another node. In each run below, 18 default
go-redis workers sent pipelines of 10, 300 or 5,000 `INCR`s for 32 s, through 17 or 18 restarts of their nodes.

| | Pipelines of 5,000 that applied some writes twice |
|---|---|
| Stop parsing at once | 4 of 1,344; 7 of 1,766; 3 of 2,488 |
| Parse until the connection is idle, for at most 0.5 s | 0 of 1,864; 0 of 2,427 |

The shorter pipelines had no duplicates either way. A blocking pop at the end of a pipeline now gets `TRYAGAIN`, where it
had no reply. A pipeline is still cut if it needs more than half a second, goes on behind a blocking pop, or is under
`WB.HOLD`. We did not make the node wait longer, because a client that never pauses would delay every restart by that much.

**A read behind a `WATCH` was redirected.** The `WATCH` itself was served where it arrived. A client that followed the
read's `MOVED` would send its `EXEC` to a node that watched nothing. Now nothing is redirected while a connection watches a key.

**A scan for one tag could find nothing.** Jedis sends `SCAN MATCH {tag}*` only to the node of the tag's slot. While
stand-ins shared a shard, only the first of them counted its keys. Now the node that advertises the slot answers such a
pattern, and the others do not, so the clients that ask every node still get each key once. Scans have since been
[refused during an outage](cluster-address.md#commands-that-name-no-key), so this matters only for a shard whose home has no cluster address, or
is still advertised for another shard.

After these fixes, default clients of all four kinds ran for 45 s while nodes were restarted, their region was cut off,
and shards lost their majority. None of the 20,119 commands, pipelines and transactions that returned had applied a write twice.

## Coming back to the direct route

`WB.ONCE` gets [no first redirect](bugs/13-hole-in-a-pipeline.md#behind-a-redirect), because go-redis, ioredis and Jedis would send it to any node and pay for a `MOVED`
most times. The price is that a worker which sends nothing else stays with a stand-in. We tried the examples without
their periodic refresh, and commands were still being forwarded 30 s after the last node had returned. With it, the
counters stand still within a few seconds.

## What the fault test shows, and what it does not

`scripts/examples` runs both recipes with all four cluster clients through seven faults. It took 81 s on two cores that
other work shared. It fails without the periodic refresh, and Python's producer never finished without `WB.ONCE`.

It found a fault in our Jedis example. When a refresh drops a node, Jedis closes its pool and interrupts the threads that
wait for one of its eight connections, and the example took that error for a lasting one. With a node paused while the
producer was busy, 2 of 4 runs failed. With an unlimited pool, and a repeat after that error, none of 4 did.

The test passed with the clients' re-sends left on, since `WB.ONCE` makes a repeat harmless and the ledger lists the job of a
repeated pop. It also passed with ioredis's `commandTimeout`. So the evidence for those settings is the proxy's counts,
which CI does not repeat. They matter for any write that is not under `WB.ONCE`.
