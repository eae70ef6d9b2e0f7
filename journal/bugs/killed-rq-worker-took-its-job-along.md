# A killed worker of RQ took its job with it

**Fixed**, in RQ's set-up. Found by an independent test of the clients.

**How it showed.** A worker with several queues was killed just after its pop. Its job had the status `queued`, and was in no queue, registry or ledger.

**Cause.** RQ moves a job into an intermediate list only if it has one queue. Otherwise it uses `BLPOP`, and records the job three writes later.

**Fix.** `SafeWorker` reads whether any queue has a job, and then moves the first by a script, under `WB.ONCE`. RQ's own maintenance finds a job that stays in the intermediate list. A lost reply now needs no ledger either, since the client repeats the request.
The node could not have guessed it. The worker sends more commands after its pop, so only a rule that lists the last job of every client that ends soon after would do.

**Cost.** An idle worker makes ten reads a second, and gets a job up to 0.1 s later. Each job leaves a record of `WB.ONCE`.

**Test.** `scripts/queues setups rq` kills a worker as it reads its job. With the former set-up that job never ran.
