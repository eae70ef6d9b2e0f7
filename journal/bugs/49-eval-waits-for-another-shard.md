# 49. `EVAL` was refused while another shard was out

**Fixed.**

**How it showed.** One shard had lost its majority. An `EVAL` of a new script on another shard's keys got `TRYAGAIN`, every time if such calls were seconds apart.

**Cause.** An `EVAL` first gives its script to every shard that is not known to be out. A node learns that only when writes have waited there for a second, and forgets it three seconds later.

**Fix.** An `EVAL` waits for the other shards for half a second at most, and then runs without them. That also covers the first moment of an outage, when the shard still seems well. `SCRIPT LOAD` waits as before.

**Cost.** During such an outage, an `EVAL` of a script that some shard lacks can take half a second longer than other writes. If a shard is only slow, an `EVALSHA` there may get `NOSCRIPT`, which clients answer with `EVAL`.

**Test.** `flow::a_new_script_does_not_fail_for_a_shard_that_it_does_not_use` in the gateway's tests.

An independent check ran the first case again, and tried `WB.ONCE`. A load that is answered late does not pass for the id's binding, as `flow::a_late_load_does_not_pass_for_the_binding_of_an_id` shows.
