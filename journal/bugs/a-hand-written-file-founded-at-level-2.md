# A hand-written cluster file founded a cluster without the fixes of level 3

**Fixed**, before any release had it. An independent check of clocks, which writes its own cluster file, showed it.

- **How it showed.** Leases still ended early after their fix, in a new cluster. It ran at level 2.
- **Cause.** Only `least_level = 3` in the file started a cluster at level 3, and only `init`, `serve` and `local up` write that line.
- **Fix.** `waybill form` records its release's level beside each founding shard, and the replica raises the shard as soon as every lane has announced it.
  Added shards record `least_level`, since their cluster may be half upgraded. That is now all that the setting does: an independent
  check of upgrades had put it in one host's file, and every node of 0.2.0 stopped.
- **Rejected.** Rising at a founder's first start needs no file, but would stop the nodes of 0.2.0 in a cluster that 0.2.0 had formed.
  Rising at once did the same to a cluster that was formed by both releases.
- **Cost.** Without `least_level`, a new shard runs at level 2 for its first commit or two.
- **Test.** `deploying::a_new_cluster_has_this_releases_level_though_its_file_names_none`.
