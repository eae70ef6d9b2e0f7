# A manual and a reference

**Problem.** The pages for users had grown to over 45,000 words. A new user gave up in the exceptions to "When a region is cut off", before the first cluster was running.

| Option | Why not, or why |
|---|---|
| Cut to 15,000 words in all | Most of the rest is limits and recovery steps that still hold, and an operator needs them in an outage. |
| Move them into comments and internals | Operators do not read those. |
| **A short manual to read in order, and a reference to look things up in** | Chosen. |

The manual in `docs/` has about 14,000 words beside the generated list of commands. `docs/reference/` has about 31,000, so the total has not fallen.
Sections were moved whole, so that no fact was lost. `scripts/check-links` now fails on a link to a missing page or heading.

The live migration was tried once in each direction with RedisShake 4.9, on two shards and about 2,000 keys of six types, with writes during the copy and no fault.
