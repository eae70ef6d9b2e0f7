# A paused node replayed an import after the switch-over

**Fixed.** An independent check of backups and migration found it.

**How it showed.** A node froze during `import --mirror`, which went on through another and exited with 0. Workers finished jobs and pushed new ones. The node woke, ran the
pipeline in its socket, and the queue had its old jobs again.

**Cause.** The import abandoned a connection whose writes could still land. `SET`, `DEL`, and a transaction that built a key and renamed it, all worked at any later time.

**Fix.** The staging key is the fence (`migrate/src/import/swap.rs`). Every value is staged under a name that is used once, and its `RENAME` is sent only after those writes have been answered.
Nothing can make that name again, so deleting it revokes the rename. An import already deleted all staging keys before it verified, which covers killed imports too.
A deletion renames a staged marker over the key, and deletes the key if it equals the marker. A full shard has no room for markers, so there a few keys are first deleted under `WATCH`.
`restore-keys` must work while other shards are down, and so cannot scan. It deletes its own staging key after a failure, and each of its swaps watches and touches one name of the slot.

Other designs, none of which was built:

| Design | Why not |
|---|---|
| `WATCH` before each transaction | A pipelined `WATCH` is replayed too, so each key would take a round trip and a commit. |
| A deadline on the connection | It trusts a clock that has just been frozen, and the import would have to wait it out. |
| A new replicated condition | It would not help a cluster at level 2. |

**Cost.** A batch takes two commits in place of one, and a string takes a `SET` and a transaction in place of a `SET`. The speed was not measured. A mirror needs level 2 to delete keys.
A late write can still leave a staging key, which expires after 15 minutes. No fence covers function libraries, so an import fails if a change of one is unanswered.

**Test.** In `crates/waybill/tests/migrating/copies.rs`: `a_write_that_lands_after_its_import_has_ended_changes_no_key` and `a_write_that_lands_after_restore_keys_has_failed_changes_no_key`.
