# A node that was about to exit took a new connection

**Fixed.** Found by the simulator: seed 1168 of `--only --scripts --moves --schedulers --sets`, at `20217757`.

**How it showed.** In a rolling restart, a job that had been delivered was listed as in doubt. In a scene, a polite stop cut a pipeline after its first write.

**Cause.** A stopping node keeps its ports open while a worker that has just popped may still write. If that worker hung up, the gateway had no clients, and told the replicas to leave.
The ports stayed open for the rest of the wait, and nothing waited for those who came.

**Fix.** The ports close as the gateway leaves. The worker's next connection goes to another node.

**Cost.** None.

**Test.** `a_node_whose_last_client_has_just_popped_and_gone_takes_no_other_as_it_exits` in `crates/sim/tests/cluster/pipelines.rs`.
