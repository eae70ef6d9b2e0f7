# With a fifth voter and a region out, a hung disk kept its seat

**Fixed.** Found by an independent test of the operator's tools.

- **How it showed.** The shard went on with three of five, and the spare was held by "another replica of the shard is out of service" for as long as the region was away.
- **Cause.** A sick holder leaves by the steps of a drain, whose turn demands that every other replica serves. That rule guards a vote which a sick holder no longer gives.
- **Fix.** A sick holder's turn needs only a majority without it.
- **Cost.** None.
- **Test.** `a_spare_takes_the_seat_of_a_hung_disk_while_a_fifth_voter_stands_in_for_a_region` in the simulator's `spares`.
