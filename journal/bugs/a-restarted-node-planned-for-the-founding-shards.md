# A node that had just started planned for the shards of the founding

**Fixed.** Independent checks of resizing and of the core found it.

- **How it showed.** In a cluster that had grown from one shard, a client that came back as soon as its node listened got `CROSSSLOT`
  for `MSET`, `DEL` and `MULTI`, in 14 of 14 restarts. `SCRIPT LOAD` skipped the added shards, so `EVALSHA` got `NOSCRIPT`.
  In any cluster, `CONFIG GET notify-keyspace-events` was empty.
- **Cause.** A gateway takes only the founding shards for active until it hears one. A plan names slots, but three choices were
  fixed at parsing: whether to take holds, whether a script is confined to its slot, and which shards get a script's text.
  A write that was held through the cluster's first move had the same fault.
- **Fix.** Such a command stays unparsed until an active shard has been heard, and the wait counts as its time
  (`front/commands/preview.rs`). A write that was planned for one shard is planned again when it is sent (`pipeline/widening.rs`).
- **Rejected.** Planning for several shards whenever the file lists them needs no wait. But scripts that use any key would then
  break as soon as a shard was listed, before any slot had moved.
- **Cost.** A node that starts while it is cut off takes 1.4 s to refuse these commands.
- **Still open.** A `SCRIPT LOAD` that is held while a shard gets its first slots skips that shard. By reading, a large write
  that is held through the cluster's first move, or any that is in flight from a node which has not heard of it, still gets `CROSSSLOT`.
- **Tests.** `pipelines::grown` in the gateway.
