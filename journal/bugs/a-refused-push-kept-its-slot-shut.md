# A refused push kept its slot shut

Default seeds 885 and 1152 got `OOM` for plain writes to a shard with room. Each had a shared connection that also wrote to a full shard.

A push that is refused behind a failed save also stops the later writes to its own slot, so that the slot has no hole. The connection forgot that only once it had no fence at all.
One that keeps writing to a full or dead shard always has a fence, so the slot stayed shut long after the push's error had left.

| Option | |
|---|---|
| The refused push raises a fence of its own | The saves that this refuses would stop pushes elsewhere, and those would raise more fences. That need not end after a heal. |
| **Its slot is shut only while a fence stands that was raised ahead of the push** | That covers the push's pipeline, and no refusal can prolong it but that of another push. |

Test: `a_refused_hand_out_frees_its_slot_while_other_saves_go_on_failing`. No release had this bug.
