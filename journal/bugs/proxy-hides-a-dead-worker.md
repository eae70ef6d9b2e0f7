# HAProxy without its drop-in hides a dead worker for 15 minutes

**Open.** Found by an independent check of the gateway.

**How it shows.** A worker's machine vanishes, and is sent a job within the next 5 s. The job is in the history at once, but in the ledger only when the proxy's kernel gives up.

**No node can mend it.** The proxy acknowledges the reply and then sends nothing, just as for a worker that is busy with a long job. So only the proxy can tell. We tried these in HAProxy 2.6, on Linux 7.3, with a firewall rule that silences the client.

| In the proxy | The server hears | Why not |
|---|---|---|
| `tcp-ut 5s` | A reset after 5.6 s | It also resets a live client that is slow to read, which has [doubled a pipeline](../unread-replies.md#haproxy). One that kept sending every 100 ms was spared. |
| A Lua filter that wakes twice a second, reads `fc_retrans`, and calls `txn:done()` | An orderly end after 5.0 s | An orderly end says that the job was read, so it would never be listed. The script is also a second file to install, as the drop-in is. |

**Tests.** `scripts/check-proxy` tries both set-ups. `known_bug_a_job_that_a_proxy_cannot_pass_on_is_listed_only_when_the_proxy_gives_up` plays the proxy's side of it.
