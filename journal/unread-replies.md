# A worker that dies with replies unread

**Decision.** Outcomes carry their receipts. If a connection has sent nothing since a reply by the time that is confirmed, the gateway copies its items. The next input, or an orderly end, drops the copies.
If the connection breaks first, a settlement *recalls* them to the ledger of the key's current shard.

## The problem

A reply counted as delivered once the client's host had acknowledged it, with no reset for 250 ms. A worker that hung for a second and then died lost 20 of 20 pipelined jobs. Behind HAProxy, each
vanished worker swallowed one. Now none of either is missing from the ledger.

## Options

Only the last was built.

- **Keep the receipt open until the next command.** A node's death would put every running job in doubt, a move would wait a minute and then list them, and an idle pool would write to the log for ever.
- **Keep it in the shard, marked as delivered.** That avoids the false alarms, but every settlement names every idle worker, the receipts count towards a full ledger, and they end with a move or with the session.
- **Have the gateway parse the reply.** It cannot know which key a script's items left.
- **Send the receipts along.** That costs the key and about 15 bytes for each pop on the link to the gateway, and a second copy of the items of a pop that takes several. A busy worker's receipts are never unpacked.

Recalls were first numbered, and held until no doubt could follow. That still listed some items twice and others never, so [each removal now has a name](one-entry-for-a-removal.md).

redis-py shuts its socket down before it closes it, so its reset comes behind an orderly end. A node therefore waits for one more look before it closes such a connection.
That look first held the last reply back too, which made an error 250 ms late.

A recall waits in its gateway while its slot changes hands, since the giver would drop it. And a shard drops the recall of a `WB.ONCE` pop that has been repeated since.
At first it made an entry that was tied to no record, so a requeue revoked nothing, and default seed 39400001 handed a job out twice.

## Stock clients

Seven libraries each popped two jobs, and then closed or just exited, at once or after a second. They ran with and without TLS and HAProxy. redis-py, GLIDE, ioredis, node-redis, go-redis and Lettuce left no entry.
Jedis left some in every case but a `close` under TLS, because it always ends with a reset. That listed all the pops of its last half second.

Jedis reads a lone reply before it sends more, so only its last request is now in doubt. We did not extend that to all clients, since an asynchronous one sends without reading.
Nor did we spare that last request: a JVM that hangs and is killed sends the same reset.

## HAProxy

`tcp-ut 5s` and keep-alives after 2 s make it give up a dead client, and it passes that on as a reset. Keep-alives alone do not run while a reply is unacknowledged. The price is that a live client whose receive buffer stays
full is reset too: one that left 20 MB unread for 12 s was. HAProxy 2.6 does not pass on a reset that follows an orderly end.

That price is real. One redis-py pipeline of 600,000 pushes got through, but one of 2,000,000 left 3,488,751 items, as redis-py repeats a pipeline whose connection breaks. Sent straight to the node, it left 2,000,000.

| The proxy has | Jobs of 5 vanished workers listed within 8 s | A client that leaves 20 MB unread for 25 s |
|---|---|---|
| Neither | 0 | not run |
| `tcp-ut 5s` | 5 | is reset |
| `net.ipv4.tcp_retries2=4` | 5 | gets it all |

The last is better, but HAProxy's file cannot set it. So a systemd drop-in sets it, and the guide installs that.
At first the file alone kept `tcp-ut`, which made the default the one that can push jobs twice. It now has none. Without the drop-in, the probes still drop an idle dead worker in 5 s. A job that is sent to it
within those is listed when the kernel gives up, which its documents put at 15 minutes (not run). That costs time and no answer, and the job is in the history from the start. `scripts/check-proxy` tries both set-ups.

Three ways to need no drop-in were considered, and none was built. Linux counts a closed window against `tcp-ut` even while the client's own data arrives, so no timeout tells the two apart.
A node that held back replies while input is waiting would make every pop on a busy shared connection late. One that read a whole pipeline ahead would only move the limit, at the price of its size in memory.

## What is left

- A client that always closes with a reset has its last pops listed, unless it sends something first. The node cannot tell it from one that has died.
- The copies die with their node. The history still has those jobs, and [no design can do better](one-entry-for-a-removal.md#what-no-design-can-close).
