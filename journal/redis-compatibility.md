# Matching Redis by asking it

Redis's edge cases are not written down anywhere but in Redis, so a test sends the same random commands
to both. The generator grows each command from the syntax string in the command table, the one that the
reference prints, and damages one in six. A new row is tested with no further work, and a wrong syntax
string is likely to show.

The first runs found three differences in the data commands, all at limits:

- A timeout of `1e30` is "negative" to Redis 7.0, from an overflow. We now say the same.
- `LCS` refuses by `proto-max-bulk-len`. We took that limit in place of our own, larger one.
- `LPOS` with rank -2^63 overflows in Redis and returns a match. We did not copy that.

After those, 2.2 million commands on 22 seeds agreed. Over sockets, with pipelines, transactions and
`WATCH`, there were two more: the arity of `COMMAND GETKEYS`, now fixed, and that Redis rejects a bad
`MEMORY` subcommand when it is queued, where we do when it runs.

**Floats** were the one real decision. Redis adds in x86's 80-bit `long double` and prints 17 decimals,
so 0.1 + 0.2 is `0.3`, where an `f64` prints `0.30000000000000004`. Users would see that. The hardware
type differs between processors, which replicas cannot afford, so we use `rustc_apfloat`'s software
version of it and print the digits ourselves.
