# One guard checks every command against the table, in the gateway and inside scripts

A user's patterns and databases are in the cluster file. `keyspace::Guard` holds a command to them, by the key
specification in its row. Everything here was reasoned, and nothing was measured.

## Where to check

The gateway knows the user, and can check all that a client sends. But a script names its keys only as it runs, on every
replica, and BullMQ and Dramatiq use keys that they do not declare. So replicas must check too, and must all decide alike.

| Option | |
|---|---|
| Check only a script's declared keys | A script could then do anything, so a confined user could have no scripts, and most queue libraries need them |
| Replicas look the user up in their own cluster file | Nodes reload at different moments, and replay comes later still. Replicas would diverge |
| Keep the users in each shard's replicated state | A second way to set users, and a change would have to reach every shard |
| **The call carries its user's permissions** | Chosen. It costs their bytes in the log for each call of a confined user, which is why their number is limited |

A user who is not confined costs one test of an `Option` for each command.

## Commands that name no key

Redis lets any user who may run `KEYS` see every name. Names often hold data, such as an e-mail address, so we did not follow it.
We first meant to allow `KEYS` and `SCAN` only with a pattern inside the user's own, which needs no look at the reply. But a plain
`SCAN 0`, as any browser of keys sends, would then fail. So the reply is filtered. Inside `MULTI` it is part of a larger one, and
the command is refused instead.

Any other command that looks at keys without naming them is refused for a user who lacks some. A new one is thus safe until
someone writes its filter. The remaining risk is a row whose key specification leaves out a key. A test runs random commands
that the guard allows on two keyspaces, which differ only in the forbidden keys, and demands the same replies and no change to those.

An admin cannot be confined. `FLUSHALL`, `SLOWLOG` and moving slots would each have needed a rule, for a user that nobody wants.
