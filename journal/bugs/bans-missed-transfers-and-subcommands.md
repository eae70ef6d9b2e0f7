# A ban missed running transfers and subcommands

**Fixed.** Found by an independent check of the guards.

**How it showed.** A banned key went on copying all data for 15 s. Subcommands sent the admin's password to a banned node. A misspelt ban in a cluster's first `apply` got no warning.

**Cause.** A transfer's link leaves the table that a ban reviews. `redis_client::connect` had no check. Before any file was applied, `apply` took the edit's own bans for those in force.

**Fix.** Every read and write of a transfer checks the ban, in both directions. Subcommands dial no node that their own file or the one in force bans. `apply` compares with the file in force.

**Cost.** An old copy of the file goes on shunning a node whose ban has been lifted.

**Test.** `a_ban_ends_a_running_transfer_and_subcommands_shun_the_node` in `crates/waybill/tests/seats/access.rs`.
