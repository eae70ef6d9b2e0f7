# A `WB.ONCE` id lapsed before the hold did

With `hold = "10m"`, a push was applied and its client reached no node for 6.5 minutes. Its retry at another node ran again, since ids lasted six minutes.
A lapsed id left a trace only while a replica was away, and traces stayed behind when their slot moved.

| Option | Verdict |
|---|---|
| Trace every id for 31 minutes, and refuse its retry | The room for traces, 32 MiB at 47 bytes each, covers only 380 ids a second. It would also refuse programs that reuse an id after five minutes, in clusters with no hold. |
| A setting for the window | The default would stay wrong. |
| **Lengthen each id's life by the file's longest hold** | The retry gets its true reply, and records already move, are restored and are bounded by `OOM`. A hold of ten minutes takes 2.7 times the memory for ids. |

A shard reads no setting, so from level 4 each envelope carries the hold. The traces of ids now move with their slots too.

With no hold in the file and no replica away, an id still lapses after its window, since nothing bounds a client's absence.
The window of `unique_pushes` stays at five minutes, because a longer one would ignore pushes that are no retries.
