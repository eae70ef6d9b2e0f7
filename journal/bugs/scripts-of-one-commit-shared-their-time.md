# Scripts of one commit shared their `TIME`

**Found by** an independent test of the clients.

**How it showed.** The usual sliding-window limiter names each request by `TIME`. With a limit of 10 it admitted 100 of 100 clients, and on Redis 10.

**Cause.** `TIME` gave the envelope's stamp.

**Fix.** From level 4 a shard keeps the least time that its next script may see, which is a microsecond after the last one's. Adding a call's place in its envelope would not do, since the next envelope can be fewer microseconds later than this one has scripts.

**Cost.** One number in the checkpoint. `TIME` can be ahead of the stamp by a microsecond for each script of a burst. Scripts that change nothing are reads at any replica, and may still share a time. To order them would cost each a commit.

**Test.** `each_logged_script_sees_a_later_time_than_the_last`. `known_bug_scripts_that_change_nothing_share_their_time` shows what is left.
