# A flush among holds had too little time, or too much

**Found by** default seeds 7 and 10.

**How it showed.** `FLUSHALL` got `TRYAGAIN` with no fault during a move. Under faults, another got `UNKNOWN` after 3 s.

**Cause.** A hand-over outlasted the bars of the flush, and left it no time for new ones. A flush that had lost its turn earned more time from each younger hold.

**Fix.** A flush renews its bars while it waits for a hand-over, and new bars after one earn time. A flush that is put off after its bars were served earns none.

Keeping a shared bar until it lapses was tried too. It delays holds behind the last flush, and was taken back.

**Cost.** None measured.

**Test.** `default_seeds_exercise_every_feature_and_break_no_promise`.
