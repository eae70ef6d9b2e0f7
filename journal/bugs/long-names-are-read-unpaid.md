# Long stored names were read again and again, unpaid

**Fixed.** An independent check of commands, and a comparison of real work with charges, found it.

**How it showed.** Each of these stopped a shard for minutes: `HSCAN` past a field with a name of 16 MiB, `DEL` of a long list with a long name, `DELREF` under a long group name, and claims from a consumer with a long name.

**Cause.** Commands paid for their arguments, but not for names that they found in the data.

**Fix.** `HSCAN` takes the position that its tree has, and the history compares a key once for each command. Both hold at every level. From level 3 a stream counts the long names that a change looks up, and the one function that edits streams charges for them.

**Cost.** None for names of up to 256 bytes.

**Tests.** `costs`, which does not see the hashing of `HSCAN`, and `pending_entries_are_charged_for_the_stored_names_that_are_looked_up` in `crates/machine`.
