# `waybill check` allowed no turns at held keys

**Fixed** in the judge. `check::so_it_does_for_clients_on_both_routes` failed once in a full run of the tests. Three requests across shards, on the same two keys, were answered after 2.7 to 3 s.

**Cause.** The promise of an answer within 1.5 s leaves out a write that takes turns with others at held keys, and gives it 10 s. It did so in 0.2.1 too, in the same words.
The simulator's judge knows that. The check's was not told when [it got a story with such rivals](checks-sent-few-writes-across-shards.md), before 0.2.1. It passed because long turns are rare, and a busy machine excuses most.

**Trace.** That run's record was lost. With seven times as many of those stories, and gateways that logged each extension of a deadline, the same faults broke the verdict in one run of 12.
The waits began at 5.2 s and lasted 2.7 and 2.9 s, much as in the lost run. The shard with one paused and one stuttering replica had not lost its majority, as we had first guessed. It only took 200 ms for a commit, where the others took 60.

Two `MSET`s turned each other away until that shard was quick again. The younger came again every 60 ms, and the older every 200 ms.
By reading, the older lost its place in the slow shard each time, since a place lasts for about a commit of the *deciding* shard. And the younger kept that shard's key held, since it begins again at its first refusal.
This is [the open bug](writes-at-held-keys-are-late-under-faults.md) of writes that are passed. A cure to try: begin no attempt while a hold of the last is unanswered.

**Fix.** Such a write has 10 s in all. It still has only 1.5 s for each stretch in which no other write across shards was under way at its keys, or had ended in the last 0.7 s, which is the life of a hold.
Every other write is judged as before. The record of the repeat passes.

**Test.** `planted::a_write_takes_turns_only_while_it_has_a_rival`.
