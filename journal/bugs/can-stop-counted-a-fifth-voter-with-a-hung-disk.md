# `--can-stop` counted a fifth voter whose disk took no write

**Fixed.**

- **Found by** an independent test of the operator's tools, before the release.
- **How it showed.** The log-only node's disk had hung for 25 s, and one region was down. `status --can-stop` said that another node was safe to stop, and the shard then refused every write.
- **Cause.** A full replica with such a disk was unfit only because its lane closes, and a log-only one has no lane.
- **Fix.** Any replica whose disk hangs counts as behind, also for the failures that its shard can still survive and for `waybill_log_only_voting`.
- **Test.** `a_replica_whose_disk_hangs_is_no_ground_to_stop_another_though_no_lane_of_it_is_closed` in `monitor`.
