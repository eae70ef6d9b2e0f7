# Routine work while one shard is down

**Nothing here is built.** Growing, `FUNCTION LOAD`, `upgrade --finish` and `import` still need every shard. This is what stands in the way of each.

| | The obvious change | Why it is not enough |
|---|---|---|
| `FUNCTION LOAD` | Pass over a minority of shards, which fetch the libraries later | A shard that one gateway cannot reach may be serving others, and one that regains its majority serves at once. Either would run the old function after the `OK`. The gateway needs proof that the shard is stopped, and a shard that has been stopped must compare its libraries with most others before its next `FCALL`. |
| `upgrade --finish` | Raise the shards that answer | A silent node may run the older program, and its gateway would then use raised shards. A hello names no level, so no replica can refuse it. |
| `import` | Leave out that shard's keys, and name them | Each stage begins with a `SCAN` of all shards, which revokes unanswered swaps. It needs a scan that passes over some slots. |
| The first move to an added shard | Let a majority log it | A shard that has gone back must learn of the new one from any voucher. That needs a new argument against [two owners](bugs/16-two-owners.md). |
