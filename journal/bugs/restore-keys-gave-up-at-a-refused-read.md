# `restore-keys` gave up at one refused read

**Fixed.** Found by an independent check of unsteady tests.

**How it showed.** It exited with `TRYAGAIN` while a node stalled.

**Cause.** It held its writes, but never repeated its `EXISTS`.

**Fix.** It repeats reads too.

**Cost.** None.

**Test.** `a_flushed_cluster_comes_back_as_it_was_amid_a_move_after_the_writing_region_died` showed it in 6 of 60 runs with stalls. No test shows it every time.
