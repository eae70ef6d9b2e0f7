# A bulk write froze a node with thousands of `BCAST` caches

**Fixed.** Found by an independent check under heavy load.

**How it showed.** With 5,000 caches and 50,000 keys, the node answered nobody for 4 to 16 s, and took up to 4 GB.

**Cause.** It built and encoded the list of keys anew for each client, with no bound on their sum.

**Fix.** A list is encoded once for all who may see the same keys. Beyond 32 MiB a second, or while the node has 128 MiB unread, a client is told to forget everything in place of a long list. The bound on unread bytes alone was not enough: prompt readers kept the node copying, and pops still failed for 1.6 s.

**Cost.** Such a client refills its whole cache.

**Test.** `caches_are_told_to_forget_everything_once_naming_the_keys_would_swamp_the_node` in `crates/gateway/tests/pipelines/open_connections.rs`.
