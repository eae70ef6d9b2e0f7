# Late answers under other dice

The 40 default seeds passed, but under each of four other jitters one or two of them broke a promise, and each time for another cause. None gave a wrong answer.

## A repeated read missed its old version

Seed 18 had an `MGET` that took three trips. It was repeated as of a time that two lanes shared. A key's old version ends at that time, and the next has a stamp one nanosecond later, so neither held.
The replica answered from the present, which outdated the read's other part. It now tries once more, as of the end of that time's envelopes.

Test: `a_read_as_of_a_time_that_two_lanes_share_gets_the_versions_of_that_time`.

## A flush and an older request kept each other out

Seed 24 under jitter 1 had a `FLUSHALL` and an `MSET` that both took 1.8 s. The flush had a pass in one shard, which kept the older request out for 0.5 s, even after that shard had told the flush to wait.
The other shard had served the request, and so gave the flush a pass between two of its attempts. They then changed sides.
From level 4, a flush that must wait loses its pass, and waits for a served place for one commit.

Test: `a_flush_makes_way_for_an_older_request_for_as_long_as_that_keeps_coming`.

## Hot cache keys took over a second

[That scene](atomic-cache-writes-were-slow-or-refused.md) failed under 9 jitters of 16, by up to 67 ms. A request that had waited for notice learnt only at its decision that its decider's keys were held.
And a newcomer could join its anchor's turn ahead of an older request, which then waited two commits more.

| | The slowest write in 16 jitters |
|---|---|
| Before | 1,067 ms |
| Every second attempt asks its decider too | 1,003 ms |
| Also, a plain write keeps to the lowest anchor that it has met | The same, so this was dropped |
| **The first, and from level 4 a turn is only for those who were there when it came** | 977 ms |

That is six commits and a notice, for 64 clients that begin in one instant on cold keys.

Tests: `a_request_that_comes_after_its_anchors_turn_does_not_pass_an_older_rival`, and the scene under 16 jitters.

## A hand-over used up a turn

Seed 7 had `TRYAGAIN` with no fault, under two jitters. A turn earns 0.6 s in which to come again, and a hand-over earned that much from its start. If it began just as the request was turned away, that was nothing more,
and hand-overs of 0.5 and 0.6 s followed. The request now has 1 s from its last turn, as a new write has from its arrival.

It has no scene of its own. Seed 7 failed on the commit before, and passed with this change.

## Still open

- A new request across shards that waits out a hand-over which moves no slot earns no time, and can get `TRYAGAIN` if it must then wait for notice. [A patch](../trials/time-after-an-aborted-hand-over.patch) gives it a turn.
  The default seeds pass with it, but the failure had gone with other dice by then, so it is not shown to mend it.
- Seed 24 twice had a plain write that shares a hold wait for 2.4 and 2.7 s, and seed 10 once had lives begin 142 ms late in a storm. Both were before these fixes, and neither is traced.
