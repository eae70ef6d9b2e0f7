# Clients that read no replies stalled their node

**Fixed.**

**How it showed.** In an independent check, 40 connections each pipelined 3,000 reads of a 100 kB value and read nothing. Their node's turns took up to 2.6 s on a busy machine, and another client's pop
got `UNKNOWN` after 6 s, where 1.5 s is promised. The node took 3 GiB, though its limit for unread replies is 1 GiB. Nothing was lost.

**Cause.** A connection's unread replies were one buffer, which was copied whole each time that it doubled. All 40 doubled in the same turn.

**Fix.** A buffer is set aside once it has 256 KiB, and another is begun. On a lone node, the slowest `PING` in that case fell from 220 to 74 ms, and resident memory from 3.0 to 1.6 GiB.

**Cost.** A large backlog takes one system call for each 256 KiB.

**Test.** `unread_replies_are_not_moved_as_more_come_and_go_out_in_order`, in `crates/gateway/src/connection/output.rs`.

An independent check read the positions and the subscribers' accounting. It also reset connections, with and without TLS, part of the way through pipelined pops of 1 kB to 900 kB. No job was lost, and none that was read was `undelivered`.
