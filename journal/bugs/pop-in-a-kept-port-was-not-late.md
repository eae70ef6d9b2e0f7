# A pop that waited in a kept port was never late

**Fixed.** Found by an independent test of the clients, before the release of that feature.

**How it showed.** Clients connected while a node restarted, and sent `LPOP` with no handshake. None of the 32 jobs that came 2.5 to 5.9 s late was in the ledger.

**Cause.** The next program's clock begins at zero, and no input was dated earlier than that.

**Fix.** The list of kept ports says when they last accepted a connection, by the machine's monotonic clock. The input that is there at the first look counts as having waited since then.

**Cost.** As after a pause, a pop that came at the end of a long wait is listed too. Stock clients await their handshake, so theirs are not.

**Tests.** `a_pop_that_has_waited_too_long_between_two_programs_is_in_doubt` and `the_wait_at_a_port_that_was_kept_through_a_restart_counts`.
