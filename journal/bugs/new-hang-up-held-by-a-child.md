# The check's clients did not always hang up, so it reported lost jobs

**Fixed.** The fault was in the check's client, and not in a node.

**How it showed.** On a busy machine, four tests of `waybill check` that shared a process failed at once, each with a push that was "not popped, listed or unclaimed". A client had just hung up on a pop of that list.

**Cause.** A child that another thread is starting has a copy of every socket until it runs its program. Closing ours then tells the node nothing, so the reply is delivered and acknowledged as for any live client.
An independent check found that one test was then starting a node, which took 2.3 s where others took under 0.5, and that all five jobs belong to pops that hung up in that time.
Holding copies of the test's sockets for 2 s gave the same verdict in two runs of two, and in neither of two with the fix.

**Fix.** A client that is dropped shuts its connection down, or resets it if a reply is unread, as the last close would. The judge is unchanged.

**Cost.** None for a node.

**Test.** `a_client_hangs_up_though_a_child_has_a_copy_of_its_socket`, in `crates/client`.
