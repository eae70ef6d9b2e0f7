# Under a hold, a half-close dropped a pipeline's tail

**Fixed.**

- **Who found it.** An independent test of the clients.
- **How it showed.** With `clients.hold` set and no fault, a client sent 10,000 pushes with a `WAIT` after every 500, and half-closed. Its last 459 to 1,560 commands never ran, and got no reply.
- **Cause.** A node that had stopped reading a socket took the client's hang-up for the end of its input, if the connection had a hold or a blocking pop. It did so because no write may be held, and no pop may wait, for a client that has gone.
- **Fix.** The gateway now remembers the hang-up, and input ends at its last byte. The hang-up ends the hold once a write really is held, and a blocking command once it really has to wait.
- **Cost.** None.
- **Test.** `a_half_closed_pipeline_runs_to_its_last_byte_under_a_hold`, in the simulator's `pipelines`.
