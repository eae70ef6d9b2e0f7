# A restore that was run again forgot the data that it had replaced

**Fixed.** Found by an independent test of recovery.

**How it showed.** `restore --replace` was killed after it had set the data aside, and was run again. `undo-restore` then said that the node "had no data before". A killed `undo-restore` refused to run again.

**Cause.** Each command made up to a dozen renames and writes, and a second run took whatever it found for the state before the first.

**Fix.** A command first works out all its changes, and writes that list into the data folder (`store/src/changes.rs`). Whoever opens the folder or reads its news next takes the steps that are left.
So a folder is always as before or as after. The same `restore` needs no `--replace` for data that it has just written, and a second `undo-restore` reports what the first would have.

**Options.** Reading the staged note before staging anew mends the two renames that were seen, and none of the other steps, such as the news or a node's second shard.

**Cost.** Two more syncs for each step. Release 0.2.1 does not know the list, so finish an interrupted command before going back to it.

**Tests.** `crates/waybill/tests/disks/interrupted.rs` kills `backup`, `recover`, `restore` and `undo-restore` at each write, sync, rename and deletion, and also fails each of those calls.
