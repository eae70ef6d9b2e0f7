# Making the tests quick

**The problem.** `scripts/test` took 14 to 15 minutes on 32 cores. It built the workspace with three sets of features and once more for the upgrade test. It linked 67 test programs and ran them in turn, so each waited for its slowest test. `mutations.rs` also compiled 14 files of scenes a second time, and ran their tests again.

**What changed.** The gains were not timed one by one.

- A crate's tests are one program. The files stay where they were, and `tests/main.rs` lists them. Cargo would pass over a file that is not listed, so `scripts/lint` checks the list.
- One build, with `mutations`, serves every test. That feature was kept apart so that no test could meet a rule that another had switched off. `cargo nextest` gives each test a process, which does that job. The price is that the real nodes of the tests have the switches compiled in, though nothing can reach them.
- The longest tests start first, and the sweeps take a quarter of the cores. With two threads, one sweep ran alone for minutes at the end.
- The upgrade test opens stored folders, and needs no second build.

**What is still slow.** A default seed of the cluster simulator costs about 11 s of CPU, with a flat profile.

**What running side by side showed.** `a_client_that_never_reads_is_cut_off` failed once in three runs among other clusters. The logs fit a collapse in which every forwarded read of 16 MB timed out for 90 s, so that
the client's output never filled. A replica that was stopped for 97% of the time likewise answered none of 105,000 such reads. The read window shrinks only on an answer, which may be why it lasts. That is not fixed.
The test is unchanged, and no other test of real clusters now runs beside it.

**The result.** From a fresh clone on 32 cores, `scripts/test` takes about 7 minutes.
