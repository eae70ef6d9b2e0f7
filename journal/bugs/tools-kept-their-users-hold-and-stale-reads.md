# The subcommands kept their user's hold and stale reads

**Fixed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** With `stale_reads` and the first region cut off, `unclaimed` said that no job was unclaimed beside 5 entries, and `import --verify-only` passed a key that differed. With `clients.hold` and one shard down, `rebalance --cancel` said after 40 s that no shard answered, and `unclaimed` listed nothing.
- **Cause.** A subcommand logged in as any client does. So a cut-off node answered from old data, and a question to a dead shard waited where the subcommand expected `TRYAGAIN`. `Admin::send` then kept that connection, so later questions waited behind it and could get its reply.
- **Fix.** The one function that dials a node sends `READWRITE` and `WB.HOLD 0`. `READWRITE` now overrides the user's setting on the plain address, and any role may send `WB.HOLD`. A connection is dropped after any failure. `unclaimed` asks each shard for its lists, goes on past a list that fails, and says "none" only if the answers own every slot. `rebalance` exits with 1 if it left a shard out. See [the decision](../how-tools-connect.md).
- **Cost.** One more round trip for each connection of a subcommand.
- **Wrong guesses.** That `READWRITE` alone would do. It only ended `READONLY`, and left the user's setting in force.
- **Test.** `history::connecting::a_tool_gets_no_hold_and_no_stale_reads_whatever_its_users_settings` and `under_a_hold_the_tools_act_on_the_shards_that_are_up_and_name_the_other`.
