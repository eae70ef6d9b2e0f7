# `waybill check` excused a subscriber's gap beside any two faults

**Fixed.** Found by reading the judges that had changed before 0.2.1.

**Cause.** A disconnected subscriber may lack the last messages of a shard that was down. The judge allowed that whenever two faults overlapped on different nodes, of whatever kind and in whichever shard.
A slow link and a slow disk would do. A subscriber that had merely timed out also passed for a disconnected one.

**Fix.** Only faults that take a replica away count, and only in a shard that may have published the message. The recorder notes a timeout, and such a subscriber is owed everything.

**Test.** Four more planted cases in `a_message_that_is_missed_repeated_refused_or_out_of_order`.
