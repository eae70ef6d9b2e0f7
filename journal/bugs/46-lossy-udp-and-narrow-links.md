# 46. Lossy UDP never falls back to TCP, and narrow links serve nothing for a while

**Open.** No fix has been attempted yet.

**How it showed.** Under load, with 10 to 30% of UDP lost and TCP sound, most writes fail for as long as that lasts. On links that are narrower than the load, no pop succeeded for 8 to 27 s, in 10 runs of 17.

**Cause.** A trickle of confirmations keeps QUIC trusted while its queue grows. The second case is not traced; the two carriers seem to crowd each other out.

**Fix.** Planned: judge QUIC by the age of its oldest unconfirmed message. By itself that makes the second case worse, so the two must be fixed together.

**Test.** `known_bug_46_lossy_udp_falls_back_to_a_sound_tcp`, in `crates/sim/tests/cluster/known_bugs.rs`, which shows the first case, is expected to fail.
