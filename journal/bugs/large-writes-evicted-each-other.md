# Large writes evicted each other for ever

**Found by** an independent test of the limits.

**How it showed.** 3,000 clients each sent one value of 400 kB to one node, and tried again on an error. None was ever stored.

**Cause.** A node reads a part of each socket in turn, so all the commands grew together. Past its bound it closed the oldest, which was the nearest to its end.

**Fix.** The oldest connections that keep sending are spared, up to half of the bound. One has stopped sending if the others have brought far more than a round of reads since it last did, so no timer decides that.

| Three runs each, on a busy machine | Stored | Connections closed |
|---|---|---|
| Before | None in 25 s | 25,600 to 27,000 |
| [A line](../trials/line-of-unfinished-commands.patch), of which only 16 are read at a time | All in 8 s | None |
| **Sparing the oldest** | All in 12 to 14 s | 7,700 to 8,800 |

**Why not the line.** It was merged first, and a second test broke it. Behind 24 slow uploads, a write of 40 kB waited in its socket for a minute. Another landed 20 s after its client had hung up, on top of that client's newer value.
Nothing can answer a command that is not read, so a line needs a refusal of its own, and room that is reserved by each argument's announced length.

**Test.** `some_of_a_crowd_finish_though_their_commands_do_not_fit_together`, which also shows that none does without the rule.

**Cost.** Clients that trickle can keep half of the bound. The other half holds two of the largest requests.
