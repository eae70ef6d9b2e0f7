# An operator had no way past a request that kills every replica

**Fixed.** An independent check of upgrades found it.

**How it showed.** On machines too small for `max_memory`, a transaction of 30 `SETBIT`s ended every replica, and did so again at each start. No log named it, and `recover` died of it too.

**Cause.** Only calls of scripts were noted, and only those could be named in `stop_scripts`.

**Fix.** A replica notes each envelope in a second file, as it notes scripts, and `stop_scripts` can name one under the same checks. The commands of that envelope and of the next ten seconds get an error.
A `WB.ONCE` does not remember that error. The name has a form that release 0.2 cannot read, since it would ignore the stop and drift apart.

**Cost.** Each envelope takes a few stores to mapped memory, and each replica has one more thread. A stop ends the way back to 0.2. It does not help against a death in a checkpoint, a chore or a step of a move.

**Test.** `a_stop_of_an_envelope_refuses_all_commands_for_some_seconds` in `crates/machine/src/state/tests/scripts.rs`.
