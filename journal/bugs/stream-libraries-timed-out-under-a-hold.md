# The libraries on streams timed out under a hold

**Fixed**, in their set-ups. Found by an independent test of the clients.

**How it showed.** After a cut of 70 s, the example's Spring worker lived on and never took another job. In a cut of 75 s, about 100 of 160 sends of FastStream and Taskiq failed.

**Cause.** Their page gave no timeouts, so Lettuce gave up after 60 s and redis-py after 5. Spring's container ends a subscription at its first error.

**Fix.** The page and the examples set both timeouts to 700 s, and Spring's listener goes on after an error. The page had also said that Taskiq claims an abandoned job after `idle_timeout`. It does so only once another job arrives.

**Test.** `scripts/queues outages` now has a cut of 70 s if it is given only libraries on streams.
