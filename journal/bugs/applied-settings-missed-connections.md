# An applied hold or size limit held only in part

**Fixed.** Found by an independent check of the guards.

**How it showed.** A pooled connection got `UNKNOWN` under a newly applied hold. With `max_value` raised, a value of 150 MiB could not be read through another node, and two such requests did not fit.

**Cause.** Connections and the bound on unfinished input copied their settings once. The largest reply was a constant.

**Fix.** Each change of settings reviews every open connection. The limits on replies follow `max_value`.

**Cost.** None.

**Test.** `an_applied_hold_reaches_a_connection_that_is_open` and `a_raised_max_request_makes_room_for_unfinished_commands` in `crates/gateway/tests/pipelines/open_connections.rs`.
