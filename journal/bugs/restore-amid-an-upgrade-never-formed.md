# A restore amid an upgrade never formed

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** Two hosts had each program. All restored one backup and exited with 0, and the nodes then logged `other_founding` for good.

**Cause.** The new program added a digest of the keys to the founding's time, and release 0.2 does not.

**Fix.** Below level 3 the digest is added only where keys can differ though the tables agree: slots that begin empty, files of several runs of `recover`, holds that the restore completes,
and an archive with lives, which 0.2 settles by later envelopes. There `restore` says that one program must restore all nodes. Leaving the digest out at every lower level would have let replicas with different keys join again.

**Cost.** In those four cases, the operator must first install the new program on every host.

**Test.** `a_backup_is_restored_to_the_founding_that_its_release_makes_of_it` in `crates/waybill/tests/disks/upgrade/later_levels.rs`.
