# Refusing a worker's re-send ran its task twice

**Fixed, and never released.** Found by an independent check of clients and connectors.

**How it showed.** In a cut of 7 s under `clients.hold`, Asynq ran 3 tasks of 50 again, and Sidekiq put 10 jobs of 200 in its retry set twice.

**Cause.** A worker's write was in doubt, and its client timed out and sent it again. [The copy got `UNKNOWN` at once](hold-doubled-pushes.md), though most first writes had not been applied. The worker then gave up on finishing its task.

**Fix.** The copy waits. The first write stays in its session, where a blank takes its place, so the heal brings either its reply or a void. The copy runs after a void.
Otherwise it gets `UNKNOWN`.

**Rejected.** Passing on any reply. The copy may be a new `INCR`, which would then see a count from before it was sent.
The first version passed on a script's `OK`, and an independent check saw a new call acknowledged and never run. It also forgot the outcome while a copy stood behind another write, which then hung.

**Cost.** A closed connection stays for 5 s, or while a copy waits. A client whose copy times out too may take its next to another node.

**Test.** `the_copy_of_a_write_that_its_client_gave_up_in_doubt_runs_only_if_the_first_did_not` in `crates/gateway/tests/pipelines/resends.rs`.
