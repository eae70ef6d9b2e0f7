# 45. Two replicas end in different foundings, and never commit

**Open.** No fix has been attempted yet.

**How it showed.** In `waybill-sim order --replay 13131564` at `3a93944a`, both disks of a shard of two are lost before any commit, and one comes back with only its mark.

**Cause.** That disk counts its peer as empty on an old message, and founds the shard again.

**Fix.** Planned: empty disks answer the challenge too, and count only once they have.

**Test.** `known_bug_45_an_old_message_from_an_empty_disk_founds_nothing`, in `crates/sim/tests/foundings.rs`, is expected to fail.
