# `SCRIPT LOAD` said "not applied" of a script that ran

**Fixed.**

- **How it showed.** Just after one shard of three went down, the load got `TRYAGAIN`, and `EVALSHA` then ran the script in another.
- **Cause.** The loads for other shards are a command's setup, which changes no key and so counted as no effect.
- **Fix.** Once a load has left, a `SCRIPT LOAD` that fails gets `UNKNOWN`. Flushes and changes of libraries already counted the shards in which they had run.
- **Test.** `a_script_load_that_has_reached_some_shard_is_not_said_to_be_unapplied`.
