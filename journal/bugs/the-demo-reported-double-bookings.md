# On an overloaded machine the demo reported jobs as booked twice

**Fixed.** CI showed it once, at a load of 300 on 32 cores: "Booked twice: 804", with takes that needed 8 s.

- **Cause**, by reading. The bench reads the leases and then the bookings. A booking that was still on its way fell between the two, and its job was counted in both.
- **Fix.** It reads again, for up to 8 s, as it does when a job seems lost. That hides nothing: a job that is really booked and leased can only become one that is booked twice.
- **Test.** `demo::the_demo_accounts_for_every_job_and_cleans_up`, which shows it only under such a load.
