# 06. Over TLS, delivered jobs were listed as `undelivered`

**Fixed.**

**How it showed.** A client pipelined many pops over TLS, read the first record of the replies, and reset its connection. The jobs that it had read
were listed as `undelivered`, which tells an operator that they are safe to put back.

**Cause.** One write through TLS is several writes to the kernel. If a later one failed, the node reported none of the bytes as written.

**Fix.** A client's socket no longer returns a count. The node reads the socket's own position after every write, whether that failed or not, and the position
counts all that TLS has taken. So `undelivered` needs that no byte of the reply was ever given to TLS or to the kernel.

We read the other ways to that label. A reply that is dropped under `CLIENT REPLY OFF`, or whose command was given up, never enters the output. A reply that was written in part is
`in-doubt`. The records that TLS flushes later, as on a close, were counted when it took them. A plain write that fails has sent nothing.

**Cost.** The replies that TLS had taken and not yet sent, at most 64 KiB, are `in-doubt` although they never left.

**Test.** `pipelines::a_job_whose_reply_left_in_a_write_that_failed_is_not_called_undelivered` in the simulator, whose default seeds now draw such writes too.

An independent check read the paths of a write and a flush, and reset 30 connections over TLS again. It found nothing.
