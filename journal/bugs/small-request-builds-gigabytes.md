# A small request built gigabytes on every replica

**Fixed** from level 3. Independent checks of commands and of limits found it.

**How it showed.** `MULTI; SRANDMEMBER pages -3000; EXEC` on one member of 1 MiB took 2.5 GB on each replica before it was refused. So did `SORT ... STORE` with 140 columns,
and scripts that gave one string to `redis.call`, `cjson` or `cmsgpack` thousands of times. Nodes of the documented size died, and died again in replay. A transaction with a reply of over
1 GiB was applied, but its reply never fitted a frame, so its node got no further write through to that shard.

**Cause.** Only work was bounded. Copying costs 0.5 ns a byte, so a long request could pay for 2.5 GB. Lua's limit covered only its arena.

**Fix.** The meter counts the bytes that a request copies, and those of its reply, before they are built. Each may be 256 MiB, and the longest string has as much again, so that
the largest value still passes. What Rust code builds for a script counts toward the script's 512 MiB until that function returns. The arguments of a script's writes count as copies.

A first trial counted the replies of a script's commands until the script ended, and so refused a script that read one value of 1 MiB 300 times. Those are now released after each command.
It also let the longest string have any size, which left `DUMP` unbounded.

**Cost.** Requests beyond those sizes get `TOOCOSTLY` or `EXECABORT`, though some used to pass on large machines. Shards at level 2 keep the bug, since their logs' meaning is frozen.

**Test.** `crates/machine/src/state/tests/building.rs`.
