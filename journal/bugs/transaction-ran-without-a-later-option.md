# A transaction ran without a command whose option its shard did not know

**Fixed.** No release had it.

- **How it showed.** At level 3, `MULTI`, `HSET`, `WB.LATER … WITHTOKEN`, `EXEC` saved the hash and added no job. Release 0.2.1 answers `EXECABORT`, since its gateway counts the arguments.
- **Cause.** A gateway checks a command by the newest level, and the shard by its own. A wrong number of arguments is there an error in the command's place.
- **Fix.** A replica's status has its level. The gateway refuses a transaction whole if a command's keys or arity need a higher level than one of its shards has. That covers `WB.TAKE … OR`, with which 0.2.1 runs the rest. It stops later writes, as any failure does.
- **Other options.** A marker command that level 3 refuses would need no status, but all that reads an op's commands would have to skip it. A second name for the command would give the old and the new program different keys for one op.
- **What is left.** In a script the call raises an error, and the script's earlier writes stay, as in 0.2.1 and in Redis.
- **Tests.** `pipelines::levels` in the gateway. By hand, on 0.2.1's folders: with one node upgraded, with all, and after the finish, in one shard and across two.
