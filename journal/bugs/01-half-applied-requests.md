# 01. A refusal that only Waybill makes half applied a script or transaction

**Fixed.**

**How it showed.** A script popped a job, and its push then got `OOM`, `CROSSSLOT`, one of our limits, or named a command that we lack. The pop stayed, so the
job was in no list, no ledger and no reply. With `redis.pcall` the client even got success. A `MULTI` lost jobs in the same way. Of 55 requests that Redis 7.0.15 runs, 44 lost their job.

**Cause.** Those refusals were ordinary error replies, and as in Redis an error undoes nothing. But the script was written for Redis, where that step cannot fail.

**Fix.** Such a refusal now stops the request's meter (`Meter::refuse`, and `Host::refuse` from Lua), so the undo log rolls the whole request back and `pcall` cannot hide it.
A transaction answers `EXECABORT` with the reason, or `OOM`. `WB.ONCE` remembers no `OOM`. `machine/src/state/redis_commands.rs` lists what Redis 7.0 runs and forbids, so a mistyped or forbidden command stays an ordinary error.

Going through every error found these siblings:

- Redis aborts a transaction that has an unknown subcommand, such as `MEMORY NOPE`. We ran the rest.
- The gateway's own refusals, as of `CONFIG SET` or of a `SELECT` that the user may not make, were kept as one reply among the others.
- Hexadecimal scores, increments and timeouts, an empty or negative cursor, `cjson.new`, a JSON depth over 1,000, a long `loadstring`, `struct`'s `i0` and the strings' metatable now stop the request.
- A stream id after a space, `rawget(_G, name)` and the constants of `cmsgpack` now work as in Redis.

An independent check compared 20,000 odd forms of commands with Redis, in scripts and in transactions, and about 120 odd steps of Lua. These still half applied, and are fixed:

- Redis ends an option, a cursor or a range's score at a zero byte. A command that fails is now tried again with its arguments cut so, and if it then succeeds the request is undone.
- A command's name with a zero byte, a cursor of `-0`, going through `_G` or a library, and `math.random` beyond 32 bits now stop the request.
- A vertical tab before a number, a stream id such as `1--0`, a zero byte in an item of `SORT`, and a metatable with the field `__readonly` now work as in Redis.
- `collectgarbage('count')`, `getmetatable` of a library and `redis.acl_check_cmd` of a command that scripts cannot run gave other values than in Redis, so a script's own `assert` could fail. They now stop the request.

It also saw that a rollback takes back messages, the waking of blocked pops and reads, receipts and what `WATCH` sees, on three shards and in two databases. A loaded script stays loaded.

A second check compared 80 more expressions of Lua with Redis. Some still have another value and stop nothing: the text of a NaN or an address, random numbers, the result of `collectgarbage('step')`, a weak table after a collection,
and a library that is given to `cjson.encode`, `cmsgpack.pack` or the iterator of `pairs({})`. None raises an error. A script that raises its own because of one keeps what it has done, as after any error of its own.

**Cost.** A script can no longer probe with `pcall` for a command that Redis has, nor shrug off `OOM` or `NOPERM`. An `EVALSHA` of an unknown script aborts its `MULTI`, though Redis would run the rest: a
shard cannot tell a script that nobody sent from one that it has evicted or missed. `next` costs one more call. An integer with a zero byte after it undoes its request, though Redis gives an ordinary error. Logs replay differently, so the store's format and the links' version rise.

**Test.** `machine/src/state/tests/refusing.rs` runs each refusal behind a pop: bare and caught, alone, under `WB.ONCE` and in a transaction. `a_request_that_fails_only_here_changes_nothing` in
`waybill/tests/scripts.rs` takes every command, subcommand and Lua name from a real Redis. The simulator's feature `refusals` sends such requests under faults, and its judge no longer accepts an `OOM` inside the reply to `EXEC`.
