# A joined spare had no HTTP password

**Fixed.** Found by an independent check of the guards.

**How it showed.** If the password was set after any `apply`, a spare that joined served its reports to anyone. The documented reload also made `status` critical.

**Cause.** `join` set the path only if the applied file had it. A reload took the edit of that path for an edit of an outdated file.

**Fix.** The token decides whether the path is set. A reload compares the files without it.

**Cost.** None.

**Test.** `an_http_password_that_follows_an_apply_is_taken_up_and_reaches_a_joining_spare` in `crates/waybill/tests/seats/access.rs`.
