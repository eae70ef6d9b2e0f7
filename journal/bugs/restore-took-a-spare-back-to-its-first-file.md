# A restore took a free spare back to its first cluster file

**Fixed.** An independent check of the fixes to `restore` found it, on real processes. It came with voiding abandoned files, and no release has it.

**How it showed.** The holders lost their folders, got the latest file copied to their hosts, and were restored. A spare that had kept its folder went back to its host's revision 1. Once it had a seat, a removed user read data there.

**Cause.** The holders ran on their own files, so their news had no edition. The restoration voided the spare's, and gave it none in its place.

**Fix.** As soon as it serves, a restored holder publishes its own file as an edition, if that has been revised and the news has none as late. All give it the same time, so that no holder's restoration voids another's edition.

Taking up the backup's `applied` at an equal revision would not help a backup of 0.2, which has none. Sparing the editions up to the holders' revision would not help a spare that has a later one.

**Test.** `spares_get_the_file_that_was_copied_to_the_restored_hosts` in `crates/waybill/tests/seats/restoring.rs`.
