# A rehearsed restore took over the cluster's archive

**Fixed.** Found by an independent check of the operator's tools.

**How it showed.** A copy of the cluster wrote to the same store. Once the cluster was lost, the latest date had the copy's data.

**Cause.** Two timelines were rivals only at times that both covered.

**Fix.** A timeline that ran beside an earlier one is refused at all its dates, and `backups` exits with 1. `status` still has no finding for it.

**Cost.** An operator who moves to a copy while the original runs must move the original's folders away.

**Test.** `a_copy_of_the_cluster_stays_its_rival_once_the_cluster_is_lost` in `crates/archive/src/catalog.rs`.
