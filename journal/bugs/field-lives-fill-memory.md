# The listed lives of hash fields filled every replica's memory

**Fixed** from level 3. An independent check of commands found it.

**How it showed.** A transaction of 2,000 pairs of `HSETEX scratch` and `RENAME scratch` took over 4 GB on each replica. So did the next checkpoint after 10,000 field TTLs under a key of 200 kB.

**Cause.** A renamed hash inherited every life that had lately been listed under its old *name*, outside any meter, which is quadratic. And the saved list had the key once for each field.

**Fix.** `RENAME` and `COPY` list the hash's own expiring fields, and pay for them. The saved list omits a key that repeats. A field's life is charged for its key's length, since putting it off looks the key up.
A refused request's lives are dropped.

**Cost.** `RENAME` and `COPY` now list settled lives too. They are long requests from about 50,000 expiring fields, and are refused from about 1.8 million.

**Test.** `the_saved_lives_of_fields_grow_only_with_the_request` in `crates/machine/src/state/tests/building.rs`.
