# A restarted node of a grown cluster let a re-send through

**Fixed, and never released.** Found by an independent check of the core.

**How it showed.** A client reconnected to a node that had just started, and sent its push again. The list was in `unique_pushes`, and had the job twice.

**Cause.** Such a node plans for one shard, and plans again once it has heard of the others. That encoded the op anew, without its screen.

**Fix.** The screen is put back. It costs nothing.

**Test.** `a_push_to_a_list_of_unique_items_keeps_its_screen` in `crates/gateway/tests/pipelines/grown.rs`.
