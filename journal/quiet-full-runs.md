# Why full runs of the tests kept failing

**The problem.** Four full runs in a row, each of a candidate for 0.3, failed just after another had passed. The output ended with the log of the last group, whichever had failed, so most of the evidence was lost.

| Failure | Cause | What was done |
|---|---|---|
| Three tests of `migrating::` | [The machine's wall clock was corrected](bugs/wall-clock-moves-a-given-date.md) | A test's nodes ignore such corrections. A failed run prints how far the clock moved |
| `gateways::a_reload_changes_their_number` | [A hang in the product](bugs/info-hung-as-a-gateway-started.md) | Fixed |
| `seats::joining::a_spare_joins_with_a_token…`, once, at a load of 150 | `certify` did not know a spare that one node had just shown. By reading, the two regions that it asked had yet to hear, or did not answer within a second | The test waits until every node has heard |
| 15 tests, once each, at loads over 400 | Writes that only set a test up got `TRYAGAIN` or `UNKNOWN` in a stall | Those have a hold |

**Changes to the run.**

- It has two stages. The lints, the simulators and the clients' installs come first. Real clusters start only when those have ended. Before, they shared the cores and the disk, and `renice` ranks processes only within one scheduling group.
- Each client script is a group of its own, so one failure hides no other.
- A failed run ends with each test's name and cause, the load, and the wall clock's movement.
- Redis 8, rclone, the npm packages and the linters are pinned, with what they depend on. Debian's packages are not.

**A wrong guess.** [Repeating the tests](steady-tests.md) had found nothing in 967 runs, and we took that for steadiness. The hang needs a roll call in the very millisecond of a gateway's start. Reading the code found it, and a client that asks without a pause then showed it within seconds.
