# 28. Blocked commands stopped a node's writes

**Fixed.**

**How it showed.** With about 260 idle `XREAD BLOCK 0` or `BLPOP` commands whose keys had 1 MiB, a node answered every write with `TRYAGAIN` for as long as they stayed.

**Cause.** They counted as queued commands. A node refuses new commands while that count is too high, in the belief that it will soon fall.

**Fix.** Once a command waits at its shard, it counts with the unfinished commands, whose memory can be taken away. When they hold too much, the oldest is withdrawn, gets `TRYAGAIN`, and loses its connection.
While it is being withdrawn it counts as queued again, so that it does not push out the next one too.

**Cost.** A blocked command of over 16 KiB can be refused while such commands and unfinished ones hold 256 MiB. A smaller one is never touched.

**Test.** `flow::blocked_commands_keep_no_other_client_from_writing` and `flow::only_the_oldest_blocked_command_is_refused_when_they_hold_too_much` in the gateway's tests.

An independent check read the accounting and ran the first case again on real processes. It found nothing.
