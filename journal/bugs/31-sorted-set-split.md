# 31. A sorted set's split stopped a shard for 12 s, and kept 1.2 GB uncounted

**Fixed.**

**How it showed.** With a member of 15 MiB among equal scores, one `MULTI` of `COPY` and `ZADD` stopped a shard for 7 s, and one script for 12. After the member was removed, the shard counted 15 MiB and its process had grown by 1,155.

**Cause.** When a leaf of the tree split among equal positions, the new bound was a copy of the whole name. Nothing priced or counted that copy, and it outlived its member.

**Fix.** A bound shares the name (`Named::bound`), and is set anew when its item is removed. The same holds for sets, expiries, and long fields of hashes whose names collide. It shares only the name, and a
small value if that is packed with its key, so no large value stays alive once it is overwritten. An independent check found that keys whose hashes collide still copied theirs. Anyone can make such keys, and short commands can split and join one leaf again and again, so keys are now shared too.

**Cost.** A removal among equal scores compares one more name at each level. A long field of a hash takes 16 bytes more, and the key of a collection or a long string 8.

**Test.** `a_bound_among_ties_shares_the_name_of_an_item_that_is_there` and `a_bound_shares_a_long_key` in `keyspace`, and the last case of `keyspace/tests/memory.rs`.

A second check sent 60,000 commands to long lists and to sorted sets of up to 34,000 members, most of them tied, with four restarts. Every reply was the same as that of Redis.
