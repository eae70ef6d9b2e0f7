# A test demanded an empty ledger of a node that had stood still

**Fixed, in the test.**

**How it showed.** `main_job::every_load_is_answered_rightly` failed once on a machine at a load of 430. An independent check of the tests then saw it pass 39 plain runs, and fail 12 of 13 in which nodes were stopped for up to 3 s. No job was lost or doubled.

**Cause.** A node that stands still for 2 s cannot tell whether its workers still read their replies, and must list those pops as in doubt. The test allowed no entry at all.

**Fix.** The test allows entries only if a reply took 2 s, or a node logged that a link went silent. It still allows no failed request, and no lost or repeated job. That form passed 12 of 12 runs with stalls.

**Test.** `assert_is_right`, in `crates/waybill/tests/main_job.rs`.
