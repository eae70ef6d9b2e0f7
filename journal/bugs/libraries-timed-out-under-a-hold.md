# Queue libraries timed out under a hold

Most libraries' pages asked for a hold of ten minutes, and left the client's timeout at 5 s. In 14 cuts, release 0.2.1 left 21 of about 2,000 Huey
tasks unrun. Dramatiq's page had the right timeout, but its example did not. Pages and examples now all wait for 700 s, or without limit.

## Dramatiq's unrun jobs

With stock timeouts, a trial without the guesses left 44 jobs unrun, against 15 on 0.2.1. Both programs were run again side by side,
once each, with cuts of 7, 15, 7 and 15 s and 308 acknowledged jobs.

| | Unrun | Gone | Messages stored | In one worker's `__acks__` sets |
|---|---|---|---|---|
| 0.2.1 | 7 | 0 | 7 | 7 |
| Without the guesses | 2 | 0 | 5 | 5 |

The cut-off worker's consumers log an error at each timeout. A fetch that is applied after that assigns messages to a worker that never
heard of them. Dramatiq gives them back only when that worker's heartbeat ends. One fetch takes several messages, so the count is uneven.

The rise did not repeat, and went the other way. One run of each does not prove that it was chance.
