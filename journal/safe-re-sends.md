# Lists that ignore a re-send

A re-sent push, and a worker that pushes its job back, send the same bytes. The rule must tell them apart, or lose neither.

| Option | Verdict |
|---|---|
| Ignore an item only while its first copy waits | No. A worker takes a job within one commit, long before a client re-sends. |
| Ignore every repeat for five minutes | No. It swallows retries, such as Sidekiq's at shutdown. |
| **The same, but a connection may push back what it took, and a doubtful repeat goes to the ledger** | Chosen. |

The gateway reads the setting, and puts a *screen* in the op: the lists, and the hashes of the items that this connection was handed. The records are those of `WB.ONCE`, so they already age, move and count as memory.

`scripts/examples-resending.py` kills the node of 20 producers each in redis-py and ioredis, at their defaults. Each client queued 20 of 2,000 jobs twice on an ordinary list, and none on a named one.

**What is left:** a library that pushes a job back through another connection of its pool finds it in the ledger, and not in the list.
