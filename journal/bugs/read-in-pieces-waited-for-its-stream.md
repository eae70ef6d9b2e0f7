# A read that came in pieces waited for the stream behind it

**Fixed.** Found by the simulator: default seed 254, where a read took 128 ms in a calm run. In a scene it took 1.3 s.

**Cause.** A connection keeps four *marks*, each of which names the question to the witnesses that covers its input up to there. With four in use, further input replaces the newest.
A read that had come in four pieces kept three marks that covered no whole command. Its own was then the newest, so it waited for a later question with each input, until its client paused for a witness's round trip.

**Wrong guess.** The read named a key that had just ended, so we first took it for a wait for the next envelope. But it had not left its gateway.

**Fix.** A read that waits for a witness drops the marks that end before it does. That can only make a command wait for a later question, which is always safe.

**Test.** `a_read_that_comes_in_pieces_does_not_wait_for_the_stream_behind_it` in `crates/sim/tests/cluster/read_load.rs`.
