# A restore or an export took another cluster's archive

**Fixed.** Found by an independent check of backups.

**How it showed.** `orders` was given the keys of `staging`, and nothing said so.

**Cause.** Any one archive that covered the date would do.

**Fix.** The archive is chosen before the date. A cluster that has data takes another's only from an address that names it. Empty nodes still take a store's only archive and say whose it is, since the manual's new cluster may have another name.

**Cost.** Some commands need a longer address.

**Test.** `another_clusters_archive_replaces_no_data_unless_the_address_names_it` in `crates/waybill/tests/disks/archive.rs`.
