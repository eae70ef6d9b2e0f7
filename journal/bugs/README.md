# Bugs

One file for each bug that was known at `3a93944a` or has been found since: how it showed, its cause, its fix, what that cost, and its test.
Bugs 1 to 25 lose data or give a wrong answer, 26 to 46 crash, hang or let someone in, and the rest break a promise and lose nothing.

Most open bugs have a test named `known_bug_NN_…`. It asserts what should hold, and is marked to fail at just that assertion.
`cargo test --workspace known_bug` runs them all.

| | What happens | |
|---|---|---|
| 1 | [A refusal that only Waybill makes half applied a script or transaction](01-half-applied-requests.md) | Fixed |
| 2 | [A scheduler's job was lost with no entry in the ledger](02-silence-cleared-a-receipt.md) | Fixed |
| 3 | [A restored shard took slots from a healthy one](03-restore-overrules.md) | Fixed |
| 4 | [A restored lone replica erased itself if its manifest was missing](04-missing-manifest.md) | Fixed |
| 5 | [A backup that began as its node woke lacked acknowledged writes](05-backup-of-a-woken-node.md) | Fixed |
| 6 | [Over TLS, delivered jobs were listed as `undelivered`](06-delivered-jobs-listed-undelivered.md) | Fixed |
| 7 | [One write was applied twice after a long suspension](07-write-applied-twice.md) | Fixed |
| 8 | [A data folder of an older build was replayed with a new meaning](08-old-folder-replayed.md) | Fixed |
| 9 | [A mirror kept finished jobs, and an import left out wide streams](09-import-kept-finished-jobs.md) | Fixed |
| 10 | [`adopt` brought back popped jobs](10-adopt-brings-back-jobs.md) | Fixed |
| 11 | [After a repeated restore, `undo-restore` put back the backup](11-undo-of-a-repeated-restore.md) | Fixed |
| 12 | [`status --can-stop` said "Safe" from a stale cluster file](12-can-stop-from-a-stale-file.md) | Fixed |
| 13 | [A pipeline in one slot got a hole](13-hole-in-a-pipeline.md) | Closed by a narrower promise |
| 14 | [A checkpoint could mix two states](14-checkpoint-of-two-states.md) | Fixed |
| 15 | [A cluster client's `SCAN` came short, and a stopping node answered nil too soon](15-short-scans-and-early-nil.md) | **Fixed in part** |
| 16 | [A slot had two owners after an operator excused its owner, or turned all older shards back](16-two-owners.md) | Fixed, but for a limit |
| 17 | [One frozen or fast node ended lives early](17-lives-ended-early.md) | **Fixed in part** |
| 18 | [A restore ended lives early](18-restore-ended-lives-early.md) | Fixed |
| 19 | [A late reply was in no ledger after a freeze](19-late-reply-after-a-freeze.md) | Fixed, but for a limit |
| 20 | [Reads were stale, and writes out of order, after one node's suspension or jump](20-stale-reads-after-a-suspension.md) | Fixed |
| 21 | [Answers rested on one machine's clock](21-one-machines-clock.md) | **Fixed in part** |
| 22 | [`UNSUBSCRIBE` skipped messages after a suspension](22-unsubscribe-skipped-messages.md) | Fixed |
| 23 | [One frozen node stopped a majority, and two clocks never met](23-clocks-that-never-met.md) | Fixed |
| 24 | [A clock that was set back stalled writes for eight times as long](24-set-back-clock-stalled-writes.md) | Fixed |
| 25 | [The simulator's judges excused wrong answers after a clock fault](25-judges-excused-clock-faults.md) | Fixed |
| 26 | [The ledger had no bound](26-ledger-had-no-bound.md) | Fixed |
| 27 | [A client that never read its pops stopped a shard](27-unread-pops-stopped-a-shard.md) | Fixed |
| 28 | [Blocked commands stopped a node's writes](28-blocked-commands-stop-writes.md) | Fixed |
| 29 | [Scripts, `LMOVE` and `RENAME` grew a shard past its hard limit without end](29-growth-past-the-hard-limit.md) | Fixed |
| 30 | [The replies of crashed gateways piled up in every replica](30-replies-of-crashed-gateways.md) | Fixed |
| 31 | [A sorted set's split stopped a shard for 12 s, and kept 1.2 GB uncounted](31-sorted-set-split.md) | Fixed |
| 32 | [A published message was copied for each node that has a subscriber](32-publish-copied-for-each-node.md) | Fixed |
| 33 | [Drained collections kept 30 times the memory that was counted](33-drained-collections.md) | Fixed |
| 34 | [Three kinds of request stopped a shard for 0.5 to 4 s](34-costly-requests.md) | Fixed |
| 34 | [A large read between two writes stalled its shard](34-large-read-between-writes.md) | Fixed |
| 35 | [A removed user kept its access, and `status` said HEALTHY](35-refused-reload-looked-healthy.md) | Fixed |
| 36 | [Password guesses ran at 3,000 a second, uncounted](36-password-guesses-were-free.md) | Fixed |
| 37 | [Strangers kept every slot or held gigabytes, and anyone could read the hashes](37-strangers-and-readable-hashes.md) | Fixed |
| 38 | [A replica that cannot apply fills its disk and memory](38-replica-that-cannot-apply.md) | Fixed |
| 39 | [A second reload panicked after the first had failed](39-second-reload-panicked.md) | Fixed |
| 40 | [A restore into fewer shards panicked on a `WB.ONCE` id that was used again](40-restore-panicked-on-a-once-id.md) | Fixed |
| 41 | [A path with a small MTU stranded a replica for good](41-small-mtu-stranded-a-replica.md) | Fixed |
| 42 | [Lost TCP flows stopped every region for 10 to 18 s](42-lost-tcp-flows.md) | Fixed |
| 43 | [A reload took a certificate that no peer would accept](43-reload-took-an-untrusted-certificate.md) | Fixed |
| 44 | [The documented cures for an absent shard failed](44-cures-for-an-absent-shard.md) | Fixed |
| 45 | [Two replicas end in different foundings, and never commit](45-two-foundings.md) | **Fixed in part** |
| 46 | [Lossy UDP never fell back to TCP, and narrow links served nothing for a while](46-lossy-udp-and-narrow-links.md) | **Fixed in part** |
| 47 | [Outages raised no critical alert](47-no-critical-alert.md) | Fixed |
| 48 | [While a majority's disks hang, the queue drains into the ledger](48-hung-disks-drain-the-queue.md) | Fixed |
| 49 | [`EVAL` was refused while another shard was out](49-eval-waits-for-another-shard.md) | Fixed |
| 50 | [A pop behind a blocking pop was refused with no fault](50-pop-behind-blocking-pop.md) | Fixed |
| 51 | [Writes of 4 to 16 MB were refused for ever on lossy links](51-large-writes-refused.md) | Fixed |
| 52 | [One shard of shared nodes could not be restored, and a killed backup blocked the next](52-restores-and-backups.md) | Fixed |
| 52 | [The Helm chart let a drain stop a shard, and could not grow or restore a cluster](52-the-chart.md) | Fixed |
| 53 | [After a suspension a lane was closed again for no reason](53-lane-closed-after-a-suspension.md) | Fixed |
| 54 | [On narrow links, pipelined pops were late and their jobs were listed](54-late-pops-on-narrow-links.md) | **Fixed in part** |
| 55 | [A move lets later blocked pops go first](55-move-reorders-blocked-pops.md) | Fixed |
| 56 | [The judges allow more than the promises do](56-gaps-in-the-judges.md) | **Fixed in the simulator** |
| 57 | [Other errors with no fault, and stalls](57-errors-and-stalls.md) | **Fixed in part** |
| New | [A greedy subscriber got other clients' writes refused on its node](new-census-fills-the-window.md) | Fixed |
| New | [A node that starts on a lopsided link draws the cluster's clock 20 ms ahead](new-clock-starts-ahead.md) | Fixed |
| New | [Reads on a detour delayed a region's own after a crash](new-detours-behind-a-stall.md) | Fixed |
| New | [The disk passed its bound by a few segments](new-disk-passed-its-bound.md) | Fixed |
| New | [Unfinished commands took three times their limit in resident memory](new-freed-pages-stayed-resident.md) | Fixed |
| New | [`status` called a shard writable that refused every write](new-halted-shard-called-writable.md) | Fixed |
| New | [The check's clients did not always hang up, so it reported lost jobs](new-hang-up-held-by-a-child.md) | Fixed |
| New | [A jump of the monotonic clock ends a hold, and its connection is then refused for 10 s or more](new-jump-ends-a-hold.md) | **Fixed in part** |
| New | [Two fast nodes, or a short freeze, end a life early, and a pipelined read finds one that is over](new-more-ends-of-lives.md) | **Fixed in part** |
| New | [A needless abort of `WATCH` made arq drop a job](new-needless-abort-drops-a-job.md) | Fixed |
| New | [node-redis said "The client is closed" after polite restarts](new-node-redis-stays-closed.md) | Fixed |
| New | [A read got the error of a write that may have been applied](new-read-called-an-unknown-write.md) | Fixed |
| New | [Slow or starved nodes moved the date of every expiry](new-starved-nodes-lengthen-lives.md) | Fixed |
| New | [A blocked pop that timed out just after its slot had moved could be passed by a later one](new-timed-out-pop-loses-its-place.md) | Fixed |
| New | [The trial of faults stopped before it had counted three libraries' jobs](new-trial-of-faults.md) | Fixed |
| New | [Clients that read no replies stalled their node](new-unread-replies-stall-a-node.md) | Fixed |
| New | [A region that woke from a suspension let one wrong wall clock step the calendar](new-waking-region-steps-the-calendar.md) | Fixed |
| New | [A job was popped twice after a machine that was only cut off had been replaced](new-former-holder.md) | Fixed |
| New | [`status` said HEALTHY while every push got `OOM`](new-healthy-while-full.md) | Fixed |
| New | [An import trusted `INFO`](new-import-trusted-info.md) | Fixed |
| New | [A script's `HSET` stayed when its `HPEXPIRE` was unknown](new-newer-commands-half-apply.md) | Fixed |
| New | [A short jump of a whole region's clocks showed writes early, and a long one let an error leave early](new-region-jumps.md) | Fixed |
