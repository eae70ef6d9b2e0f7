# A read got the error of a write that may have been applied

**Fixed.**

**How it showed.** In default seed 17000281 at `92f2a458`, a `GET` in a pipeline got "UNKNOWN the write was not confirmed in time", after its node had been replaced by another machine.

**Cause.** A read between two writes goes through the log with them. When the gateway gave its batch up, every command in it got the same error.

**Fix.** A command that writes nothing gets `TRYAGAIN`.

**Cost.** None.

**Test.** `flow::a_read_between_two_writes_is_not_called_an_unknown_write_when_its_batch_is_given_up`, in the gateway's tests.
