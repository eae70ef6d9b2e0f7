# Our claim for Celery dropped the copies for other queues

**Fixed.** Found by an independent test of the clients.

**How it showed.** With no fault, ten tasks for an exchange with three queues ran ten times, not thirty.

**Cause.** `OnceTask` claimed a message by its delivery tag. kombu gives one tag to all copies of a message, those of a broadcast too.

**Fix.** The transport names the claim by the queue that it consumes and the tag. A broadcast is never put back, and has no claim.
A tag for each copy would not do, since kombu puts a message back into every queue of its exchange.

**Test.** `an_exchange_with_several_queues`, in `scripts/queues features celery`. It costs nothing.
