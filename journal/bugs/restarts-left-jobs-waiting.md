# Restarts left jobs of RQ and Dramatiq waiting

Only three libraries had been run through restarts. `scripts/queues outages` now runs all eight through cuts, `waybill restart` and SIGTERM.
Its first run had the pages' settings, two cuts and two rolling restarts.

| Library | What happened | Cause | Cure |
|---|---|---|---|
| RQ | 40 of 242 jobs did not run | Its scheduler dies at a closed connection, and workers look for one every ten minutes | A client that reconnects |
| Dramatiq | 6 of 2,844 did not run | After a connection error, a consumer forgets the delayed messages that it has fetched | The same |
| arq | Its workers exited, and one job had not run after 100 s | It catches no connection error, and a claim lasts 310 s | A supervisor. We first tried `retry`, but redis-py never retries under `WATCH`, and the workers exited all the same |

The causes are read from the libraries' logs and code. A node that stops must close its connections, so the cures are on the libraries' pages.
With them, two runs left none of 15,456 and 12,736 acknowledged jobs unrun. Celery ran one job twice in each, and Asynq and arq one in the first.
In a run of its own, the history showed that Celery's second pop was a copy that Celery had put back, marked `redelivered`. The other two were not traced.

## Huey's "no job ran"

`scripts/queues faults` kept failing because some healthy region ran none of Huey's jobs in its window. That was the trial's fault.
Forty threads wait for about eight jobs a second, and each job goes to the longest waiter. A region's threads time out together, so they can miss every round.
With no fault, a region was idle in 1 of 16 windows of 7.5 s on one Redis 8, and in 3 of 16 on Waybill, on a very busy machine.
The trial now gives a library with an idle region more jobs than it has threads, and keeps its deadline.

## The README's worker and the demo

`scripts/readme-worker.py` booked all 989 and 937 jobs in two runs, and no worker exited. A demo of 200 s went through two cuts, a `waybill restart` of one region,
a SIGTERM and its own kill. Of its 1,959,083 jobs, none was lost or booked twice.
In an earlier demo, at a load of over 100 on 32 cores, a restart of all four regions was still under way at the demo's kill, and then halted. That run lost none either.
