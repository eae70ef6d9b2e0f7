# 42. Lost TCP flows stop every region for 10 to 18 s

**Open.** No fix has been attempted yet.

**How it showed.** A firewall forgot the open TCP connections between regions, while new ones and UDP passed. No write succeeded anywhere for 9.5 s, or for 18 s if only the clock's connections were lost.

**Cause.** The clock's votes last 2 s, but a silent clock link is kept for 20. A silent live link is excused for 10 s while QUIC brings its messages.

**Fix.** Planned: no link may stay silent for longer than what depends on it lasts.

**Test.** `known_bug_42_a_silent_clock_link_is_dropped_before_its_votes_run_out`, in `crates/node/src/links/table/tests.rs`, is expected to fail.
