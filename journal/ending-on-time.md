# Ending lives on time

## The problem

After [settling in one step](settling-in-one-step.md), five wrong answers about expiry were left. A key could end 25 ms early with local reads. Keys were found up to 0.2 s after their
length had passed since their reply, under jitter or after a restart, and once 4 s after it under `commit = "nearest"`. And slow links moved all dates by 0.5 s.
The simulator saw almost none of it, since its judge allowed 3 s of lateness, and any put-off that a fault could explain.

The judge now demands that, with right clocks, no life begins after its write was first applied, and no write runs beside a life that is only kept for its settling. That found the last two causes below.

## The causes, and what cured each

| Symptom | Cause | Cure |
|---|---|---|
| 25 ms early | An envelope that is under 25 ms late counts as punctual, on the strength of a witness. Local reads and clusters of two have none. | There the tolerance is zero. Freezes of 10 to 130 ms over 2 ms links now take at most 1 ms. |
| Late under jitter | An unsettled life got 50 ms more at a time, and clients saw that. | It ends with the first envelope past its end. The gate holds that envelope if the life came late, as it did for brief lives. Only a gap keeps such a life, and no command runs in one. |
| 4 s late | After a cut, three words made a verdict final, and the fourth was one of the pair that had the write in time. | The second's grace after a cold start now follows any loss of a majority, and a verdict of lateness awaits all who are heard. A scene gave 4,129 ms, and now under 5. |
| 50 to 120 ms late under load | A word merged its arrivals by the cost of each step. A slowly growing delay was then swallowed by one, step by step. | Each remembers what merging has cost it. There are 16 for a lane in place of 8, and those that cost nothing merge at once. |
| Late after a restart or a stall | A verdict on a range of envelopes ranked the replicas by the last of them. One that had just got them all at once came first, and the early ones got its time. | The verdict takes each of its two bounds by itself. That is also less code. |
| Dates moved | A stall between clocks leapt to the top of a vote, which late answers alone can raise. | It leaps to the furthest time that a clock has really had. A scene of restarts under lags of 600 ms moved the dates by 675 ms, and now moves none. |

The first cure of the 4 s failed its own scene. A paused replica woke and sent a word from before the heal, so all four seemed heard. Only recent words count now.

## Late starts that were not

Stormy seeds then seemed to begin lives up to 1.2 s after their commit, and forgotten words were the first guess. Printing the words showed that every verdict was right.
The envelope lay in a gap: its stamp was 5.375 s, the age stood at 3.491 s, and a second replica had it at 5.632 s. A put-off counts from the age, so it was 2.141 s.
The judge added that to the stamp and got 7.516 s, against a commit at 6.466 s. It now takes off what the age later made up, and judges all other envelopes as before.

Two late starts were real.

- **0.56 s, in seed 52000094.** One of three had a write in time, said so and fell silent. The others forgot its word after half a second, and counted from the third arrival.
  A verdict is now no later than the last words of a majority of all replicas show. Half would not do, since two of four that were frozen together never take their words back. That alone cured the seed.
- **10 ms, in stormy seed 14.** After an outage the verdicts were merged down to 16 for a lane, as the words had been, which moved a right one by 24 ms. They now merge only where that costs nothing.
  So a timing can have as many arrivals as all the words together.

## A node that is frozen with its witness

The witness made up for the tolerance of 25 ms only while it was sound. Freezing a whole region of two nodes, over links of 2 ms, was the case that was left.

| Option | Why, or why not |
|---|---|
| **No tolerance where a shard has several replicas** | Built. It deletes the question to the witness, its setting and a constant, and saves a lone shard's write with a TTL that round trip. We had feared that `WATCH` would fail for the put-offs. That was a wrong guess: it waits for a life in doubt, as `TTL` does, and a test now shows that |
| Ask a witness in another region, where that is under 50 ms away | Every script, transaction and write with a TTL would take that round trip more |
| Forgive lateness once the author has found that its clock was right | A freeze that a jump undoes looks like jitter, so the caveat would stay |

## A fast node that half of its region follows

A scene that had long passed ended a life 22 to 37 s early once its timing shifted. A shard's only replica gained a minute in small jumps, and heard two of the five other nodes. Its time won the stall, so its bounds became narrow.
It then asked the wall clocks how much of its unchecked time to take back, but heard no majority of them, and took no answer for "none". It had probably passed before because a comparison with its region came late in the jumps.
Now it takes all of that time back, so the life is longer instead. The first cure did that after a plain pause too, which added 5 s to all lives in seed 53000747. It now counts only turns of under half a second.

## Options not taken at first

None of these was run.

| Option | Why not |
|---|---|
| Witnesses for such writes under local reads | A cluster of two would stay exposed, and so would a region that is frozen whole. |
| Begin every life 25 ms after its stamp | Every key would be late, and `PTTL` would exceed the length that was set. |
| Reject a batch that touches a life in doubt | That is the old design of due keys, whose rejections held up whole gateways. |
| Keep the extra 50 ms, and make reads of such keys wait | Writes would still find them. |

## What it costs, and what is left

- A life that came late and ends unsettled holds its shard for up to its lateness, and at most 2 s. Only lives under 250 ms did so before. The tests of service after outages and under 300 ms of jitter pass unchanged.
- Short links put many lives off by a millisecond. A lane writes the settling envelope at once, so that a `TTL` does not wait 50 ms for it. How often that happens was not measured.
- Wrong clocks can still lengthen a life. A leap of order time, and a freeze of the replicas that time it, leave the same readings.
- Merged arrivals are still only bounds, so a long overload can begin a life after its reply. Seed 51001140, with two replicas and stalled disks, does so by 0.56 s. It was not traced.
- A replica that hears but cannot send may apply a write before any other that can speak has it. In seed 52000026 that began lives 151 ms after they were first applied. The others hold
  exactly what they would if it were dead and the author had been frozen, so counting from the stamp could end a life early. Seed 52000345 is the same, with 472 ms.
  This is the case of a write that only one of the remaining disks had in time, and the judge now counts a mute replica as gone. The writer's own reply is never earlier than the life, since it needs a replica that can speak.
