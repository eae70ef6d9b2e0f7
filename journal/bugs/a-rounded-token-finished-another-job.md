# A token that Lua had rounded finished another job

**Found by** an independent test of leases.

**How it showed.** A script leased 200 jobs and returned them with `cjson.encode`. Two jobs were removed unbooked, and two were booked twice.

**Cause.** Tokens have 16 digits, and those of a batch were consecutive. Lua prints 14 digits, so each token became a neighbour's that ends in 00.

**Fix.** From level 4 no token ends in 00, or is beyond 2^53, where a Lua number itself would be rounded. An unknown token that ends in 00, and one in exponent form, get errors that name the cause. The code stays `STALE`, because level 3 issued such tokens, and a worker may hold one that is only stale.

**Cost.** A batch's tokens have a gap every 100. Until the jobs from before the upgrade are done or taken again, a rounded token can still meet one of theirs.
No shard can prevent that. The rightful holder of a round token sends the same bytes, through any node, and its token must stay valid. Level 3 is released, so it cannot stop issuing them.
`known_bug_a_rounded_token_meets_a_round_one_of_an_earlier_level` shows it.

**Test.** `no_token_that_lua_has_rounded_is_valid` and `no_token_is_too_high_for_a_number_of_lua_or_javascript`. `a_round_token_of_an_earlier_level_stays_valid` and `the_leases_of_a_reply_are_handed_back_by_their_own_tokens` guard what the fix could break.

**Other options.** Tokens of 14 digits would be lower than the old ones, and tokens must rise. Tokens as strings would change the reply of every `WB.TAKE`.
