# A correction of the wall clocks moves a date that was given

**Open.** Three tests of `migrating::` failed together in a full run, each with a source 51 or 52 ms later than its copy. An independent study gave a test's processes a wall clock that gains 5 ms a second, and got the same failures with the same numbers.
That the machine's clock moved in the first run is inferred, since nothing recorded it.

**Cause.** An expiry is kept as an age, and a shard's calendar turns it into a date. Once most wall clocks are over 50 ms from the calendar, it steps, and so does every `PEXPIRETIME`. `import` then calls unchanged keys different.

**What was done.** The tests assumed a clock that nobody corrects, so a `TestCluster`'s nodes now take their wall clock from the monotonic one. Their assertions are unchanged.

**Why no complete fix exists.** Give a key the date D, and step all wall clocks to a date beyond D. Three things are wanted:

1. `TIME` follows the wall clocks, which is promised.
2. [No step kills a key](../../docs/internals/clocks.md#the-calendar), so that a bad time server deletes nothing.
3. `EXPIRETIME` still says D, and is true: the key is gone once `TIME` has passed it.

By 1 and 3 the key is gone, and by 2 it is there. A smaller step does the same to the keys whose dates lie within it, and no node can tell a correction from an error.
Redis gives up 2. `dates_follow_the_wall_clocks_both_ways_and_no_step_kills_or_revives_a_key` demands 2 of a key that `PXAT` has made, and so contradicts the test below. All that `import` copies has such dates.

A second reader found this argument sound only for large steps. Also, 2 comes from [clocks.md](../../docs/internals/clocks.md#the-calendar), which describes the design, and not from [promises.md](../../docs/promises.md).
So small corrections, like the one that showed this bug, may have a fix, and the bug stays open.

These were not built:

| Option | Why not |
|---|---|
| Move the ages of dated keys against each step | It gives up 2. A step must also visit every such key and field |
| Keep the date beside the age, and show that | The test below would pass, and `import` would be content. But the key would end just when it does now, so the answer would be false where it is now true |
| Move those ages only for steps back, which make lives longer | Clocks that go back by a day and are put right would leave each such key a day too long. Now they leave it exact |
| Let dates ignore steps of under a second | Every later `EXPIREAT` would then be that far off, and some would end early |

**An attempt for small steps failed.** [The trial](../trials/dated-keys-follow-small-steps.patch) lists the lives that were given as dates, and moves each against a step of up to 1 s. The test below then passes.
But a step must rewrite every such key. Three real nodes on two cores had a million of them, as after an `import`, and their wall clocks gained 60 ms:

| | The date moved by | The slowest write | Failed writes |
|---|---|---|---|
| Without it | 60 ms | 27 ms | 0 |
| With it | 0 | 1,400 ms | 16 |

Clocks that are being slewed step the calendar for every 50 ms, and each step would stop the shard again. The trial also leaves out fields, `RENAME`, checkpoints and moves.
Spreading the work over many envelopes would leave dates wrong meanwhile. It would still stamp every such key, which cancels its `WATCH` and puts it in the archive's next increment.

**So did a lazy one.** [That trial](../trials/dated-keys-settle-lazily.patch) keeps, in the spare bits of a key's expiry, the calendar by which it was dated. A step rewrites nothing. `TTL` and `EXPIRETIME` make up for a step of up to 1 s, and the sweep
moves the end two seconds before it comes. Until then the key must count as alive for a second longer, since an entry knows no calendar. One shard's state, with an envelope every 10 ms, showed this:

| Case | Result |
|---|---|
| One key, and a step of 60 ms either way | The date stays, and the key ends by it |
| 100,000 keys with one date, and no step | All end in time |
| A million with one date, and no step | The sweep falls behind. 267,314 are alive 20 ms after their date, and 182,738 after 500 ms. Now none is |
| One key, and no step | It gets a new stamp before it ends, as a write would give it |
| One key, and a step of 900 ms ahead | It ends 900 ms sooner than it would have |

So it breaks expiry to the millisecond with no fault at all. We went no further: it leaves out fields, `EXPIRE GT`, `export`, and what a move or a restore adds to an expiry. A second index, by date, would need no sweep, but every test of a life would then need the calendar.

**The last row holds for any design, and for any size of step.** Take two pasts. In one, all wall clocks were 60 ms slow and are put right. In the other they were right, and are set 60 ms ahead. The nodes see the same in both.
In the first, a key must end 60 ms sooner than its age says, or its date has moved. In the second that ends it early, by a step of the wall clocks. So a date can stay true only where a step may shorten a life. A limit on the step only bounds by how much.
That is a choice between two rules, and we keep the one under which a lock is never released early.

What `import` reports after a step is true: the copy ends that much sooner or later than its source. `import --mirror` gives it the date again.

**Test.** `known_bug_a_correction_of_all_wall_clocks_moves_a_given_date`.
