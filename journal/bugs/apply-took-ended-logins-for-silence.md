# An `apply` that added the first users said that no node answered

**Fixed.** CI found it, on a busy machine.

**How it showed.** `users_come_and_passwords_change_without_locking_anyone_out` failed: `apply` exited with 1 and "revision 2 may be in force", since the last node that it tried had closed the connection.

**Cause.** Read from the code, since the race did not come again. Each node hangs up on connections with no login as the file reaches it. `apply` tried each node once, and could reach every one just ahead of the file. It then never saw the `NOAUTH` by which it knows that its login has ended.

**Fix.** A node's first hang-up does not use up a try, so the command comes round again.

**Test.** `a_login_that_ends_on_every_node_is_not_taken_for_silence` in `crates/node/src/news/relay.rs`.
