# A pipelined `DBSIZE` starved transactions across shards

**Found by** an independent check of requests across shards.

**How it showed.** One loop of `INCR; DBSIZE; INCR` kept such transactions waiting for over 10 s.

**Cause.** A read between two writes goes through the log. There a read of all keys bars holds until the shard has none, and the next one barred them again.

**Fix.** While its shards have notices of holds, such a read waits for the writes ahead of it and stays out of the log.

**Cost.** That pipeline then takes two commits.

**Test.** `transactions_pass_a_read_of_all_keys_between_writes`.
