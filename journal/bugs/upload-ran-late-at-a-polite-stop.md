# A large push got `UNKNOWN` when its replica stopped politely

With jitter 3, a 4.5 MB push from the farthest region got `UNKNOWN` after 1.4 s, with 34 of its 35 batches answered.

The gateway lets the fragments at a stopping replica finish before it attaches elsewhere, and sends no more meanwhile. The window
grows only while a third of it is in flight. So the first eight prompt commits raised it from 8 to 10, and the rest of the push needed three rounds through another region.

A hurried window now also counts the commits of the last round trip as use. An unhurried one is as before.
To attach at once would send the fragments twice over the same links. To refuse the push sooner would make the error certain, but not spare it.

The test is `an_upload_goes_on_in_time_through_another_region_when_its_replica_stops_politely`, now with 16 jitters.
