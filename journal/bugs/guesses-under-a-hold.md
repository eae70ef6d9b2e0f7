# Guesses under a hold discarded jobs, refused new writes and undid acknowledged ones

Thirty redis-py clients that never re-send were cut off under `clients.hold`. In two runs each:

| Harm | Count | Cause |
|---|---|---|
| A new increment was refused | 25, 26 | It equalled one that its host had given up, and was taken for a copy. |
| A popped job was in no list or ledger | 18, 15 | The library raised that error, and discarded the rest of the pipeline's replies. |
| An acknowledged cancellation was undone | 17, 28 | A write that had had its early `UNKNOWN` landed after its program's next one. |
| A push failed, and nobody was told | 6, 14 | Its one reply had been spent on the early `UNKNOWN`. |

Earlier fixes each added an exception, for takes, scripts, stores and Celery. The wrong guess was that enough exceptions could tell a copy from a new write.
[Both mechanisms are deleted](../no-guessing.md). `gateway/tests/pipelines/hang_ups.rs` has the rules that replace them.
