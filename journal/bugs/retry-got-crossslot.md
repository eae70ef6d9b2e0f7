# The retry of an applied `WB.ONCE` got `CROSSSLOT`

**Fixed.**

- **Who found it.** An independent test of the core.
- **How it showed.** A cluster of one shard ran `BLPOP high low`, an `LMOVE` and a script with keys in two slots, each under `WB.ONCE`. After the first rebalance their retries got `CROSSSLOT`, which says that nothing changed, and not the replies that held their jobs.
  So did the retry of a request across shards whose values had since grown too large to travel.
- **Cause.** Whether the command could run now was judged before anyone had looked its id up.
- **Fix.** Such a command goes to the slot of its first key, with that key in place of all the others, and may only be a repeat (`gateway/src/pipeline/narrowing.rs`). It keeps its digest, so the shard needs no new rule, and level 3 will do.
  The same follows a shard's own `CROSSSLOT`, unless later commands of the pipeline have left by then.
- **Cost.** Under `WB.ONCE`, `CROSSSLOT` takes a commit, for which the rest of the pipeline waits.
- **Tests.** `narrowing` in the simulator.
