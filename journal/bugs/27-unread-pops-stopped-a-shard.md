# 27. A client that never read its pops stopped a shard

**Fixed.**

**How it showed.** One connection sent 1.5 million `LPOP`s and read nothing. After 25 s, 64 of 67 writes by other clients failed.

**Cause.** Every settlement named every unconfirmed reply, four times a second and through the log.

**Fix.** A settlement names about 4,096 such replies. The others are put in doubt once, and the shard hears no more of them.

That first sent all 1.5 million doubts in one settlement, and the shard then fell behind for some 20 s. So a settlement now carries at most 65,536, and confirms nothing beyond the first that has to wait.
No read or write of the other clients failed after that, and the slowest took 0.9 s.

**Cost.** Those entries stay `in-doubt` even if their replies arrive after all, or are certainly never sent. While one client holds that many, the same goes for any other reply of that node and shard that is unread after 1.5 s.
While doubts wait, so do the confirmations behind them.

**Test.** `replies_that_nobody_reads_are_put_in_doubt_once_and_not_named_for_ever` and `a_flood_of_doubts_goes_in_parts_and_none_is_confirmed_meanwhile`, in `crates/gateway/src/shards/deliveries.rs`.

An independent check pipelined 150,000 pops, with and without TLS, and read them late or in part. Every job was read or listed, and none that was read was `undelivered`.
