# 36. Password guesses ran at 3,000 a second, uncounted

**Fixed.**

**How it showed.** A password in use is accepted at once, and a wrong one waits for a hash. A guesser took 10 ms of silence for a no, and hung up. It found `summer26` five times of five,
and 77 of its 3,000 guesses were counted and logged.

**Cause.** A guess was counted when its command ran again with the verdict, and an abandoned one never did.

**Fix.** The gateway counts a guess when its verdict comes, and denials that took no hash are summed up in the log once a second. A password of under 15 characters gets no hash and no login.
We do not slow the guesses. That would make right passwords wait too, and so let a guesser behind the same balancer lock real users out.

**Cost.** Short passwords stop working, and a long one can still be a poor one.

**Test.** `a_guess_is_counted_once_whether_or_not_its_client_waits`, in `crates/gateway/tests/login.rs`, and `a_short_password_gets_no_hash_and_fits_none_that_it_has`, in `crates/node/src/passwords.rs`.
Older tests now use longer passwords and guesses, so that those still reach the hash.

**Checked.** An independent check left 2,000 long guesses behind, and found them in the log. The HTTP port's password already had a least length and a count.
