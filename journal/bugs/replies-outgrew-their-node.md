# Replies took a node past 4 GB

**Found by** an independent test of the limits.

**How it showed.** With 3 MB of data, 2,000 clients whose large reads stood behind a held one took a node past 4 GB in 9 s. 6,000 slow readers of 1 MB each took it to 5.8 GB.

**Cause.** Replies that waited in a pipeline had a bound only for each connection. And past the node's bound on output, only a connection with over 1 MiB was closed.

**Fix.** An answer to a read for which the node has no room is dropped as it comes, and read again later, singly. The count is that of all the node's gateways. Clients that take nothing for 10 s are closed to make room.
The two cases then peaked at 241 and 983 MiB, in one run each.

**What we got wrong.**

- We first counted unwritten bytes. A reply of which the socket had taken most still kept all its memory, and the node reached 3.2 GB.
- A second test found that slow readers of 15 MB then had a bystander's reads of 40 kB refused. Each halving of a reply's size now adds 16 MiB to its room, and all 153 such reads passed.
- It also found that a second was too short to call a client stuck. A full socket takes more only when a third of its buffer is free.

**Tests.** `pipelines::memory` in the gateway.

**Cost.** While replies have over 768 MiB, all reads go the longer way to their replica, and large ones can get `TRYAGAIN`. The replies of writes are never dropped, so they keep only the older bound.
