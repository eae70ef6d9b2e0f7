# `waybill check` failed a write that the nearest rule allows

**Fixed.** Found by an independent check of clients' records, once, with seed 4471.

**How it showed.** Under `commit = "nearest"`, it said that a minority had acknowledged a pop, which was sent 9 ms into a split of two regions from two.

**Cause.** The promises state that exception, and the judge did not know the cluster's rule.

**Fix.** The record of such a split says that it leaves pairs, and the judge then allows a write of its first second. Every other cut, and the default rule, are judged as before.

**Test.** `a_minority_that_acts_alone` plants both the excused write and the two that are not.
