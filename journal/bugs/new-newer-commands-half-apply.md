# A script's `HSET` stayed when its `HPEXPIRE` was unknown

**Fixed**, from level 2.

**Cause.** A script was rolled back only for a command of Redis 7.0. A newer one counted as a typing mistake, which undoes nothing.

**Fix.** `machine/src/state/newer_commands.rs` has the differences between the replies of Redis 7.0 and those of Redis 8.8 and Valkey 9.1 to `COMMAND` and `COMMAND DOCS`: names, subcommands, arities, the flag `noscript`, and options. It adds the prefixes of the bundled modules. It is asked only after a call has failed, so it costs a good call nothing. The globals `os` and `server` stop a script too.

Undoing a script for every unknown name would need no list, but would also undo what every Redis keeps.

**Test.** `what_only_a_newer_redis_or_valkey_runs_undoes_its_script_or_transaction`.
