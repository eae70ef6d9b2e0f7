# 51. Writes of 4 to 16 MB were refused for ever on lossy links

**Fixed.**

**How it showed.** At 1% loss, a `SET` of 8 MB got `TRYAGAIN` at every try. A new cluster's first write of 4 MB failed with no loss. Default seeds 13006200 and 13011519 at `4f6026b4` refused writes of 4.5 and 2.2 MB.

**Cause.** There were four. A cold TCP connection needs eight round trips for 4 MB. The upload window took any commit that was 20 ms slower for its own queue, though a lost packet or a longer route does the same.
A gateway with long turns could not catch up with its pace. And a retry began again from nothing.

**Fix.** A bulk link between regions goes through its slow start as it opens, with padding. An upload that is near its deadline allows 200 ms of queueing, and catches up by a whole commit.
If the links still cannot carry it in time, its node keeps the op for 5 s, and the same op goes on from there. When fragments are late and time is short, the reference waits for them, so that the answer is `TRYAGAIN` and not `UNKNOWN`.
The 1.5 s is unchanged.

An independent check had clients retry the same and nearly the same writes of 5 MB at one node, through a kill and a pause, and counted what was applied. No refused write was, none twice, and none with another's bytes.
`uploads::only_the_tries_that_succeed_take_effect_when_clients_share_their_remnants` keeps that case. On links of 3 MB/s and a starved machine, a write of 6 MB took two to seven tries, and some tries still ended as `UNKNOWN`.

**Cost.** Up to 3 MiB each way whenever a bulk link opens, and up to 128 MiB of a node's memory after refused uploads. An upload without a hold may delay its shard's other writes by 200 ms.
A retry begins from nothing if it comes later than 5 s, or to another node. A connection that pipelines is refused for longer than that after any failure, so it must retry on a new one or use `WB.HOLD`.

**Test.** `uploads::a_write_that_cannot_cross_in_one_try_succeeds_within_five_and_takes_effect_once` in the simulator, and the tests in `upload_window.rs`, `remnants.rs` and `warm_up.rs`. The simulator has no slow start, so only real packets show what the padding does.
On `4f6026b4`, a first form of the new window cured seed 13011519. In 13006200 it showed that a hurried write inherited a window that a patient one had shrunk. That has a fix and a test too, but no time was left to run that seed again.
