# `apply` took files that locked the admin out

**Fixed.** An independent check of guards found it, on real processes.

**How it showed.** With a `max_clients` below the present count, no later `apply` got a connection. With a `turn_interval` of 1 s, nothing committed after a restart. Unusable password hashes passed too.

**Cause.** Nothing checked them.

**Fix.** A node refuses a lower limit that its clients would fill. `apply` refuses times above a bound, and new hashes that are cut short, invalid or too costly. A node still starts with such a file, so that an upgrade stops none.

**Test.** `limits_times_and_hashes_that_would_lock_the_operator_out_are_refused` in `crates/waybill/tests/seats/lockouts.rs`.
