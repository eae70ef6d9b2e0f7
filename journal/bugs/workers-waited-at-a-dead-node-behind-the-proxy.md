# Workers behind HAProxy went on waiting at a dead node

**Fixed.** Found by an independent test of the clients.

**How it showed.** A node's machine lost power for 20 s, so no reset left it. The workers of Sidekiq, Huey, RQ and Dramatiq that were waiting there had taken no job 100 s later, though the region's other node was well.

**Cause.** Our `haproxy.cfg` probed only its clients every second, and the nodes after the kernel's two hours. The proxy also answers the clients' own probes.

**Fix.** It probes the nodes as it does the clients.

**Cost.** Connections through the proxy end once their node's machine has been out of reach for 5 s. A paused process is not affected, since its kernel answers.

**Test.** `scripts/check-proxy`, which fails with the former file. It needs a network namespace, so `scripts/test` does not run it.
