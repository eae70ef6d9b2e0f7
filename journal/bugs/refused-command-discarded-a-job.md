# A refused command made the library discard the job beside it

**Fixed.** Found by an independent test of the job libraries.

**How it showed.** redis-py sent `LPOP` and `GET` as a pipeline while the shard of the `GET` was away. It raised the `TRYAGAIN` and dropped the job. In four outages of 3 s, 476 jobs were in no list and no ledger.

**Cause.** Each reply was judged alone, but many libraries give their caller all of a pipeline's replies or none.

**Fix.** A pop's receipt stays open until the commands that were unanswered with it have their replies. It ends in doubt if the node fails one of them or never answers it. [The design](../companions.md) has the options. The same run now lists 482 jobs for 482 errors.

**Cost.** A caller that does get each reply has needless entries around a fault: GLIDE with 300 workers on ten connections had 82 in four cuts. `Doubt` has a new field, which level 4 reads.

**Wrong guess.** A command first counted from when it was taken up. A pipeline of 32 MB then had only 243 of its 917 jobs listed, since most of it waited in the socket.
A companion also counted as answered once its reply was made. An independent test then killed a node amid 20 MB of replies, and lost up to 72 of 400 jobs. The reply must now have left.

**Tests.** `discarded_replies.rs` in the tests of `gateway` and `sim`, and `weak_doubts_are_listed_but_never_fill_the_ledger`.
The scenes of `admission.rs` pipeline pops beside refused pushes, and demanded an empty ledger. They now demand exactly as many entries as the clients got timely jobs beside a failed command.
