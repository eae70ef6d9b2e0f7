# A restore left every seat with a machine that was gone

**Fixed.** A lead of an independent test of recovery.

**How it showed.** A backup was taken, spares then took all the seats, and every data folder was lost. `restore` said "It needs no data" on each machine, with a plan or without, and nothing served.
Banning the former holders changed nothing.

**Cause.** Only the data folders knew who held the seats. The backup named machines that no longer existed, and nothing could give their seats away before the shard served.

**Fix.** `plan-restore` gives the seat of a banned machine to a free one of its region: the machine of the seat's table, or else a spare from `known-addresses` or the file. `restore` tells a spare's operator so.
Such a plan can issue a generation that was issued before, so a node that knows another holder of that generation refuses the plan, as it does for a later one.
At first it refused only if its own holder's name sorted later. An independent test then had a plan unseat four live holders, which deleted their data with no undo.

| Not built | Why |
|---|---|
| Each holder notes its seat beside its cluster file, and claims it in a restore | The first machines would know nothing of those claims, so with an old backup both sets could found the shard. That folder is also lost with the disk, and is often read-only |
| Each host chooses without a plan | Hosts know different spares, and would give one seat to two machines |

**Cost.** The operator must ban the machines that are gone. A plan no longer leaves a seat with a banned machine while its region has a free one.

**Tests.** `it_is_also_restored_from_a_backup_that_is_older_than_its_machines` in `crates/waybill/tests/seats/renewed.rs`, and `a_plan_gives_a_banned_machines_seat_to_no_rival_of_its_known_successor` in `restoring.rs`.
