# Fixes that have not passed the whole suite

`0-base.patch` applies to `1ab4c37c` with `git am`. It has level 3, tests of 0.2.0's stored data, admission across shards, and fixes of the archive and restores.
Skip its four commits that the project already has, and "Time a line's slice", which did not cure its test. The other patches each apply on top of it, with `--3way`. They have not been built together, and need level 3's frozen files made anew.

| Patch | Subject |
|---|---|
| `disks` | Old disks, and an operator's word in a copy of a folder |
| `jobs` | Polite stops, the ledger, and `lost --put-back` |
| `meter` | A cap on bytes, a way past any request, and exports |
| `across` | Watches, caches and waiters across shards |
| `copies` | `import` and `restore-keys`. With `clocks`, `Group::of_saved` must apply the skew |
| `clocks` | Wrong clocks. Its Rust tests have not run, and its fix of leases is unproven |

Without its last commit, the base failed eight tests: `each_limit_binds`, `pops_pass_a_flood…`, `…is_hardly_felt…`, `…goes_on_behind_an_oom`, default seed 7, `known_bug_57_a_node_that_is_slow…`,
`an_item_stays_in_the_ledger…`, and `a_node_refuses_to_start_unsafely…`. The last expects line 8 of a file that has gained a line. The others are not traced.

`finds-*.md` describe further bugs that independent checks found.
