# Do the tests of real processes fail by chance?

**The problem.** Full runs before release 0.3.0 kept failing in one test of real processes. The last such failure was [a judge that allowed no turns at held keys](bugs/check-allowed-no-turns.md).
We then looked for others by repeating tests, on 32 cores that other work kept at a load of 116 to 435. None of these builds was the release's last.

| What | Runs of each | In all | Failed |
|---|---|---|---|
| The 15 tests of `check::` | 6 to 9 | 108 | 0 |
| `waybill check` with the options of the 12 that strike Waybill, before the change of the judge | 12 to 14 | 150 | 0 |
| `check --duration 30s --seed 872136170`, which had failed once | 5 | 5 | 0 |
| The 76 other tests of `waybill` that are new since 0.2.1 | 12 to 15 | 967 | 0 |
| Its 403 older ones | 1 to 3 | 585 | 0 |
| The tests of `node`, `lab`, `client`, `bucket` and `store` that use threads, sockets or files | 10 to 60 | 210 whole programs | 0 |
| `scripts/examples`, `scripts/queues once` and `scripts/events redis-py` | 4 | 12 | 0 |

No failure in 258 checks bounds their rate at about 1% each, which is still one full run in seven. The older tests ran too seldom for any bound. The failure of seed 872136170 stays untraced, since its record is lost.

**A busy machine hides late answers**, since the judge takes off the time in which a node waited for a core. So dozens of those records were judged again without that excuse, but for the nodes that a fault had struck. None broke.
What did show the judge's flaw was more of the rare story: with seven times its clients, one run of 12 failed.

**One test had gone soft.** `packets::the_padding_that_warms_tcp_up…` writes until a link has carried 6 MB. Its value was one letter, which links now compress. So it took 522 s under load, and any of its many writes could have failed it.
With random letters it took 7 s. `pass_values_around` in that file still sends repeated words, and we did not check that those fill as many packets as they did.
