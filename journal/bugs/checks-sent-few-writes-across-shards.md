# The checks sent few writes across shards

**Fixed.** Found by a study of why the checks had missed the bugs of 0.2.0, and by [a check of changed tests](../review-of-changed-tests.md).

| Gap | Now |
|---|---|
| `waybill check` sent no write across shards | A story sends `MSET`, `DEL`, `RENAME` and watched transactions. Some order of whole requests must give every reply. `planted::a_write_across_shards_that_is_half_applied` breaks that in nine ways |
| No seed sent `RENAME`, or an `MSET` that the model follows | The feature `crossings` sends both |
| A write of cache keys that got no answer was not judged for being whole | It is |
| `crossing_oracle` drew no streams or scripts | It draws both, and has a blocked `XREAD`. That found nothing more |
| The splitters' keys had been renamed after a failure | They are `part#` again, and the cause is mended |

**That cause.** A hold gave notice of a 64th of all first words. `part` and `lock` fall together, so a pipeline of locks waited a commit for a notice that did not concern it.
From level 3 a family tells two of its words apart, and only a third gives notice of all. Gateways of 0.2.0 see whole families, which errs on the safe side.
It costs the first hold of each of those words its own notice. The test is `a_pipeline_does_not_wait_for_the_notice_of_another_word`.
