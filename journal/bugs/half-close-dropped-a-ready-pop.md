# A half-closed client lost the commands behind a pop that need not block

**Fixed in part.** Found by an independent check of the core.

**How it showed.** `BLPOP`, `RPUSH` and `QUIT`, followed by a half-close, got no reply though the list had a job.

**Cause.** The end of input withdrew any command that might block.

**Fix.** If the input ends within 10 ms of its last bytes, a blocking command is withdrawn only once it has to wait.

**Open.** A blocking pop that is the very last command is still withdrawn. We first ran those too, and two tests showed the price. A worker that gives up sends the same bytes, and its pop would take a job that is pushed during the next commit. The node cannot tell the two apart before it writes. A client can end its input with `QUIT`.

**Cost.** None.

**Test.** `a_half_close_withdraws_only_a_pop_that_waits_but_a_later_close_withdraws_any` and `known_bug_a_pop_that_ends_a_half_closed_clients_input_is_answered` in `crates/gateway/tests/pipelines/open_connections.rs`.
