# Pruning deleted kept snapshots after one failed `stat`

**Fixed.** Found by an independent review of the code.

**How it showed.** For 4 s, `stat` failed on one file of a `file://` archive. Pruning deleted 11 of the 12 snapshots within `keep`, and nothing warned.

**Cause.** `object_store` leaves such a file out of a listing, with no error. The snapshot then looked unfinished, and so did each increment on it.
Pruning worked out what was needed and deleted the rest, so every absence made it delete more. The end of a timeline, and the taking back of a failed attempt, rested on absence too.

**Fix.** Two things, either of which ends the case that was seen.

- Folders are listed by our own code, which leaves out only what is `NotFound`.
- Pruning deletes an object only once a snapshot that it *sees* has taken its place. An absence now makes it delete less. A failed attempt takes back the parts that it has sent, with no listing, and only if it has sent no manifest.

The same listing failed as a whole on an unreadable `lost+found`, which hid the archive from every command. Each folder at the store's top now fails by itself.

**Cost.** The parts of a writer that was killed stay for `keep`, and not for `keep_log`. A chain of snapshots goes up to one `every` later.
The last timeline of a removed shard has no successor, so there the last listed object still stands for its end.

**Tests.** `crates/archive/src/prune/tests.rs` fails each call to the store in turn, and leaves each object and each folder out of the listings.
`a_file_that_cannot_be_examined_fails_the_listings_that_would_lack_it` in `crates/bucket`, and `a_folder_in_the_store_that_cannot_be_read_hides_no_other` in `crates/waybill/tests/seats/rehearsing.rs`.
