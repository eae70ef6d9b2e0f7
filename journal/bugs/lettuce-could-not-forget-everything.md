# Lettuce's cache stayed stale when it was told to forget everything

**Fixed.** Found by an independent check of stock clients.

**How it showed.** Lettuce served old values for good after a neighbour's restart under 70,000 cached keys, after a cut under `BCAST`, and with no fault when many keys expired beside another client's `BCAST`.

**Cause.** Its listener throws on an invalidation without keys. Redis sends one only for a flush. The third case came from a late sweep being announced as a flush, to the whole node.

**Fix.** A late sweep has a flag of its own, which reaches only clients with prefixes. Lettuce's reads are tracked by key in every mode, and it is told those keys before the table is dropped.

**Cost.** Naming a full table takes one long turn of its node. Under `BCAST`, Lettuce hears twice of a key that it has read.

**Tests.** `lettuce_is_told_each_key_that_it_must_forget` and `a_reader_does_not_wait_for_the_sweep_of_very_many_other_keys`.
