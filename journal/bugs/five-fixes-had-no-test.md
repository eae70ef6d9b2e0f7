# Five fixes of release 0.2.0 had no test

**Fixed.** Found by a review of that release.

**How it showed.** They were made by reading: a banned key got news under another name, `restore-keys` took its store from `/news`, others could read an archive, a foreign archive was restored, and `excuse` missed spares.

**Cause.** They came just before the release.

**Fix.** Each has a test. Two more small gaps are closed: `hash-password` counts characters and not bytes, and the history shows `?` for a key that an item moved to if the user may not see that. `cargo deny` 0.19 passes for bans, licences and sources. Its check of advisories needs the network, and was not run.

**Cost.** None.

**Test.** `a_banned_node_gets_no_news_in_another_nodes_name`, `the_http_port_neither_shows_nor_decides_the_archive_which_is_private`, `another_clusters_archive_replaces_no_data_unless_the_address_names_it` and `excuse_sees_a_shard_whose_seats_spares_hold`.
