# 42. Lost TCP flows stopped every region for 10 to 18 s

**Fixed.**

**How it showed.** A firewall forgot the open TCP connections between regions, while new ones and UDP passed. No write succeeded anywhere for 9.5 s, or for 18 s if only the clock's connections were lost.

**Cause.** The clock's votes last 2 s, but a silent clock link was kept for 20, and a bulk link for 8. Both counted on being closed with the live link beside them. That one may be silent for 10 s while QUIC brings its messages.

**Fix.** No link counts on the failure of another. A clock link between two replicas of a shard is dropped after a second of silence, and a bulk link after two. The live link keeps its excuse,
since nothing depends on its socket while QUIC works, and the excuse ends as soon as QUIC fails.

An independent check paused a node, made every link lose 15%, and paused a node on links of 100 kB/s. Links were dialled up to three times as often as before, and writes never stopped for a second.
With two shards, and every connection forgotten at once, those within regions too, writes stopped for about 4 s on a starved machine.

**Cost.** An idle bulk link has two keep-alives a second each way, where it had one in 2 s. Heavy loss gets these links dialled again more often.

**Test.** `a_silent_clock_or_bulk_link_is_dropped_without_waiting_for_the_live_one`, in `crates/node/src/links/table/tests.rs`.
