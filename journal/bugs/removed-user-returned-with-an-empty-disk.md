# A removed user logged in at a node with an empty disk

**Fixed.** Found by an independent check of the manual's caveats.

**How it showed.** A node lost its disk while cut off. A user that `apply` had removed logged in there, and its held pop took a job after the heal.

**Cause.** The applied file was on that disk, so the node went by its host's old one.

**Fix.** A node whose replicas have never finished a start takes no login until it has had the news of half the replicas of some shard. That holds through further restarts. It asks before it opens its ports, so an ordinary start refuses nobody.

**Cost.** Such a start takes up to 3 s longer. A node whose host's file has no users at all cannot know that any were applied, and serves everyone until it hears so.

**Test.** `a_node_with_an_empty_disk_takes_no_login_until_it_has_the_file_in_force` in `crates/waybill/tests/seats/access.rs`.

**A wrong first fix.** At first a restored node passed for one with an empty disk. An independent check of the fixes left one of two nodes down after a restore, and the admin could not log in to excuse it.
After a restore of the whole cluster, a node now counts itself as heard. `the_admin_can_excuse_a_node_that_stays_away_after_a_restore` shows it.
