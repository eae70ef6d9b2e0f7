# `export` dropped jobs in doubt

**Fixed.**

- **Found by** a review of the code, and an independent test of recovery.
- **How it showed.** From one saved state, `restore` listed a job in the ledger, and `export` neither wrote nor counted it. `export --set-aside` said to requeue a job that no command could reach, and the steps that `adopt` demands then deleted it.
- **Cause.** The export only counted the ledger's entries, and ignored open receipts and the entries that a giver had yet to hand on.
- **Fix.** It finds the jobs as a restore does, and saves them as JSON. A whole export must have the cluster's keys and no others, so they go in a file beside it, which is written first. An export of keys that are set aside has them in a list, since that file is all that will be left.
- **Test.** `history::interrupting::an_export_that_is_killed_leaves_no_file_and_the_next_saves_the_jobs_in_doubt`, `disks::owners::an_export_of_keys_that_are_set_aside_has_their_jobs_in_doubt`, and `a_saved_shards_jobs_in_doubt_include_the_pops_that_are_not_confirmed` in `machine`.
