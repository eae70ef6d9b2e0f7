# A restore with a new store went back to the old one

**Fixed.** The manual had it as a known issue, and an independent check showed it on real processes.

**How it showed.** Three hosts' files named a new store, and the fourth the old. Both were written, and after a rolling restart only the old one. `status` found nothing.

**Cause.** A host's edited store yielded to the file as it had been applied, so that one host without `[backup]` could not end the archive.

**Fix.** [The nodes compare their plans](../restore-plan.md), and a new store becomes the next revision before anything is uploaded. `status` finds nodes whose stores differ.

**Test.** `a_stale_host_does_not_take_a_restored_cluster_back_to_its_former_store` and the next, in `crates/waybill/tests/seats/planning.rs`.
