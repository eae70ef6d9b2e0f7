# Shards ran different functions, or old ones

**Fixed.** Independent checks of backups, of the manual's caveats and of functions found these.

| How it showed | Cause | Fix |
|---|---|---|
| After a load got `UNKNOWN`, or after `restore --shard`, shards ran different code for good | Libraries spread only with the command, and with moves | From level 3, shards compare digests as they exchange maps, and fetch what differs |
| In database 1, `FCALL` ran old code after an answered load | A change made only the reads of database 0 wait | It names every database |
| `EVALSHA` got `NOSCRIPT` just after an `EVAL` | That was answered as a read, which loads nothing | A script that the shard lacks goes through the log |
| A cluster client's load raised "already exists" | It goes to every master, and the first did it all | From level 3, that address takes a repeat within 10 s for success |
| `FUNCTION LOAD` got `OOM` with no library loaded | Deleted names kept their room | From level 3 they have room of their own, and the oldest are forgotten |

**Options.** The map of owners could hold the libraries, but it is copied into every exchange, and they can have 2 MiB. One deciding shard would cost a second commit, and restored shards would still have to fetch.

**Cost.** A pipeline waits at each change of libraries, so that no two have one version. A restored shard can bring back a library if some thousands of other names have been deleted since.

**Tests.** `crates/sim/tests/cluster/functions.rs`, and `crates/machine/src/state/tests/functions.rs`.
