# Commands behind an interrupted blocking pop were refused for a false reason

**Fixed.** Found by the simulator: seed 1194 of `--only --scripts --moves --schedulers --sets`, at `20217757`.

**How it showed.** A pipeline of `GET`, a write, `BLPOP` and more commands waited for 2 s. A polite stop or `CLIENT UNBLOCK ERROR` then ended the pop. The commands behind it were told that their shards had no majority, with no fault.

**Cause.** The `GET` holds its pipeline back until a witness has answered, so the time of all its commands counts from their arrival. Only a shard's reply gave them new time.

**Fix.** So does the gateway's own reply to a command that has blocked.

**Wrong guess.** The first scene had no `GET`, and passed.

**Cost.** None.

**Test.** `writes_behind_a_blocked_command_run_however_its_wait_ends` in `crates/sim/tests/cluster/pipelines.rs`.
