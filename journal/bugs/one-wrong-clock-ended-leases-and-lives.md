# One machine's wrong clock ended leases, locks and lives early

Independent checks of machines' faults and of the manual's warnings found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Ten-minute leases and delays were handed out within 45 s. | They were dates, so the correction of a date that was behind ended them. | From level 3, a stream with pending entries has a clock that is tied to the age. | `no_step_of_the_calendar_moves_a_lease_or_a_delay` |
| With a region down, congestion set `TIME` to the one wall clock that was an hour behind. | Any stall counted as a leap, of any size. | The calendar goes back by at most the real leap. | `a_stall_without_a_leap_lets_no_slow_wall_clock_set_the_date` |
| After a restart two clients got one `PXAT` lock. | A start above a fast disk is a leap too, and was not taken back. | It is now. | `the_date_does_not_follow_a_fast_disk_at_a_cold_start` |
| `recover` from a fast survivor deleted keys and `WB.ONCE` ids. | The disk's time became a finding. | A restore vouches only for what its sources' findings did. | `a_restore_takes_no_time_for_timed_that_no_finding_vouches_for` |
| Wall clocks that stepped while processes restarted ended lives. | Only the wall clock timed a stop. | The saved word has the boot's id and clock. | `a_step_of_the_wall_clock_counts_as_a_stop_only_across_a_reboot` |
| In 2 of 132 freezes, `RENAME` across shards ended a TTL at once. | By reading alone: a loan gave all that was written off, while the age still stood ahead of that. | From level 3 it gives the real distance. | `a_loan_converts_lives_by_the_age_while_that_stands_still` |

**Why one number for each stream.** Ages in every pending entry would have to be rewritten at the rise to level 3 and at each move. One tie leaves old data valid as it is.

**Cost.** A shard with a pending entry has lives, so it logs a small envelope every 200 ms while idle. A fault can lengthen a lease.

**Left open.** `XADD IDMP` goes by the date. So does a stream from level 2, until its groups next change.

**A wrong first try.** Each node took back only its own leap. The fast node never leaps, so its date stayed ahead, and three scenes of the simulator failed. A node that has leapt now says so in its pongs.

**Older checks.** Four scripts of an earlier check of clocks stand in for a long stop by stepping only the wall clocks, which is now seen for what it is. They also start with a region missing, which now waits.
All four pass once they step the monotonic clocks too, and excuse that region.
