# A part had no bound on its bytes

**Fixed.** An independent test of jobs in one commit found it. No release had it.

**How it showed.** A booking with a stale token and 450 `SETRANGE`s of 2 MB took each replica of the hashes' shard from 47 to 1,772 MiB, and failed other clients' writes for 3 to 7 s.
With a good token, 100 such keys stored 200 MB in a database with a cap of 16 MiB. By holds both requests are refused at once.

**Cause.** Each key of a part had a limit, and nothing bounded their sum. Their values are packed outside the meter, and a part counts as no client's command for a database's cap.

**Fix.** A part's keys may weigh 9 MiB in all, before and after its commands, which is what a request by holds may give back. Its trial ends as soon as the shard has grown by that much.
A part that is refused goes by holds, with their limits and errors.

**Cost.** One more look at each key of a part.

**Test.** `a_part_keeps_no_more_than_a_request_by_holds_gives_back`.
