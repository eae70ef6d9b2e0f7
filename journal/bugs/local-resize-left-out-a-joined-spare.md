# `waybill local resize` left out a spare that had joined by token

**Fixed.** It was noted in [a trial of the operator's tools](../a-first-operator.md).

**How it showed.** The spare stayed on its first revision, and knew nothing of the added seats.

**Cause.** A resize rewrites the file that the nodes share, and reloads them. Such a spare has a file of its own.

**Fix.** If any spare has joined, a resize ends by publishing its file as an edition.

**Test.** `a_local_resize_reaches_a_spare_that_has_joined` in `crates/waybill/tests/seats/joining.rs`.
