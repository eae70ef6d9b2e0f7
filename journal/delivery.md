# Knowing that a pop's reply arrived

A pop must be listed as unclaimed unless its reply reached the client, and stock clients send no
acknowledgement. What a server can see is how many bytes the client's host has acknowledged
(`SIOCOUTQ`), and whether it then resets the connection, as it does when a process closes with input
unread. We sample the first and wait 250 ms for the second: four ioctls a second for a busy worker,
however much it pops. With TLS only whole flushes count, since part of a record is of no use.

The ways in which clients leave shaped the rest:

- **A FIN is no confirmation.** redis-py calls `shutdown` and then `close`, so an unread reply shows
  as an orderly end with a reset just behind it. The gateway hears of the end at once, so that a
  blocked pop stops taking jobs, and of the delivery a quarter of a second later.
- **Our own write can draw the reset.** A client that pops, sends `QUIT` and closes would reset on
  our `+OK`. So replies behind the last pop wait for its verdict. The price is that `QUIT` just after
  a pop takes up to half a second.
- **We must read before we close.** A test that left input behind a blocked pop got a reset from us,
  which can cost a client its last replies. Input is now read and dropped first.

Two cases stay wrong, one each way. A client that always closes with a reset (`SO_LINGER` 0) puts
its last pops in doubt although it read them. And a worker that reads a job and then dies has had it
delivered: that takes `LMOVE`.
