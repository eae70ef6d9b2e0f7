# HAProxy without its drop-in hides a dead worker for 15 minutes

**A stated limit.** Found by an independent check of the gateway.

**How it shows.** A worker's machine vanishes, and is sent a job within the next 5 s. The job is in the history at once, but in the ledger only when the proxy's kernel gives up.

**No node can mend it.** The proxy acknowledges the reply and then sends nothing, just as for a worker that is busy with a long job. So only the proxy can tell. We tried these in HAProxy 2.6, on Linux 7.3, with a firewall rule that silences the client.

| In the proxy | The server hears | Why not |
|---|---|---|
| `tcp-ut 5s` | A reset after 5.6 s | It also resets a live client that is slow to read, which has [doubled a pipeline](../unread-replies.md#haproxy). One that kept sending every 100 ms was spared. |
| A Lua filter that wakes twice a second, reads `fc_retrans`, and calls `txn:done()` | An orderly end after 5.0 s | An orderly end says that the job was read, so it would never be listed. The script is also a second file to install, as the drop-in is. |

**Why no node can know.** Take two runs that differ only in that the worker vanishes just before its reply in one, and works on the job for ten minutes in the other.
The node's TCP peer is the proxy, which acknowledges data and keep-alives alike in both. The Redis protocol has no message that a client must answer. Nor has it any filler with which to probe the proxy's buffers, and those would fill in both runs, since a busy worker does not read either.
So the node gets the same bytes in both, and to list the first job within a minute is to list every job that runs for a minute. A lease is the worker's own word on that time, and covers both.

`tcp-ut 50s` would meet the minute with no drop-in. We did not try or ship it: a large pipeline that waits out a longer cut with its replies unread would be reset and sent again, which trades a late entry for doubled jobs.

**Tests.** `scripts/check-proxy` tries both set-ups. `limit_a_dead_worker_behind_a_proxy_looks_like_a_busy_one_until_the_proxy_gives_up` plays the proxy's side of it.
