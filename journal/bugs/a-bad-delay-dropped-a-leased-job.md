# A bad delay dropped a leased job

**Found by** an independent test of leases.

**How it showed.** A worker rescheduled a job with `WB.DONE` and `WB.LATER` in one transaction or script. With a delay of `-3`, `1500.0` or `5062.5`, the first stayed applied and the second failed. The job was in no key and no ledger, in 3 cases of 3.

**Cause.** Each handler had to pass each of its errors through `refuse`. `WB.DEFER` did, and `WB.LATER` and `WB.TAKE` did not. Neither did a `WB.REQUEUE` that met another type, a script's call with too few arguments, or one with `nil` for its item, which fails inside the interpreter.

**Fix.** From level 4, the two places that run a command for a transaction or a script stop the request at any error of a command whose name begins with `WB.`. The interpreter tells them of a call that it cannot make. No handler can forget the rule.

**Cost.** `pcall` no longer catches `WRONGTYPE` from `WB.TAKE` or `WB.LATER`. Levels 2 and 3 keep their meaning, so the fix holds once an upgrade is finished.

**Test.** `every_error_of_our_own_commands_undoes_its_script_or_transaction` takes the names from the table of commands. `an_argument_that_lua_cannot_pass_to_our_own_command_undoes_its_script` and `a_requeue_that_fails_undoes_its_transaction` cover the other two ways.

An error of Lua itself between two calls still undoes nothing, as in Redis.
