# A large pipeline got holes when its first write timed out

**Fixed.**

- **Who found it.** An independent check of a record of clients' requests, and then a script.
- **How it showed.** Two loaders each sent 20 MB to eight lists while the links between regions were narrow for 1.2 s. In 11 of 15 failed pipelines, lists got late items and none of those before them.
- **Cause.** The node stops reading at 2 MiB, and read on only once a write had failed. A write that fails at its deadline left it 50 ms for that. The rest then counted as arriving after the error.
- **Fix.** The error leaves on time, and its fence stands while the *backlog* arrives (`gateway/src/front/connection/backlog.rs`). The node knows for how long it left a full socket unread. All that would have come in that time comes within as long afterwards.
  The backlog ends sooner at a silence of 250 ms, or after 32 MiB. Each write that is refused meanwhile raises a fence of its own, so its error waits too. A client that awaits its replies is thus silent for long enough, and its next pipeline is not cut in two.
- **Options that fail.** An empty socket proves nothing, since it is empty between the pieces of any stream. With only silence and 32 MiB as ends, a shared connection at 100 kB/s would be refused for five minutes.
  To read on before the deadline gives a fixed time, and takes the memory just when the node is overloaded.
- **Cost.** A busy connection whose socket was left full is refused for the failed slots for as long again, and 10 s at most. Other connections see no change.
- **Tests.** `a_backlog_that_outlasts_the_error_has_no_hole`, and `a_connection_that_never_pauses_is_served_once_its_backlog_has_had_its_time_or_its_bytes`, in the gateway's `pipelines::fences`.
