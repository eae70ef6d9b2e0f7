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

## Since release 0.2.0

Each file says what is fixed, and what is not.

- [A backup that lacked slots exited with 0](partial-backup-exited-with-0.md)
- [A ban missed running transfers and subcommands](bans-missed-transfers-and-subcommands.md)
- [A bulk write froze a node with thousands of `BCAST` caches](broadcast-froze-a-node.md)
- [A clock's jump ended the hold of commands that were still unparsed](jump-ended-the-hold-of-unparsed-commands.md)
- [A cluster client got each notification from every master](each-master-sent-every-notification.md)
- [A cluster client missed a notification, or got it twice, when its slot moved](notification-missed-behind-a-move.md)
- [A cluster client got a notification twice as a master returned](notifications-as-a-master-fails.md)
- [A cluster's first `apply` undid an edit that was made on most hosts](first-apply-undid-an-edit-on-most-hosts.md)
- [A copy that was revised twice undid another admin's edit](revised-copy-undid-an-edit.md)
- [A cut-off region refused stale reads of held keys](stale-reads-of-held-keys-were-refused.md)
- [A discarded transaction's tracked keys stayed in memory](discarded-tracked-keys-stayed.md)
- [A disk from an abandoned move took a slot from its owner](abandoned-move-takes-a-slot.md)
- [A failed `restore-keys` or `import` kept a shard full](failed-copy-kept-a-shard-full.md)
- [A few small writes stalled narrow links](small-writes-stalled-narrow-links.md)
- [A finished job was in doubt after a quick reset](finished-job-in-doubt-after-a-reset.md)
- [A flood of reads delayed a node's pops](new-readers-delay-pops.md)
- [A flush among holds had too little time, or too much](flush-among-holds-ran-out-of-time.md)
- [A former holder took its successor's ports](former-holder-took-its-successors-ports.md)
- [A full cache could not be drained into one shard](full-cache-could-not-be-drained.md)
- [A full shard buried every leased job](full-shard-buried-leased-jobs.md)
- [A full shard called an applied push not applied](full-shard-denied-an-applied-push.md)
- [A full store was never pruned](full-store-was-never-pruned.md)
- [A graceful restart lost jobs after another program's clean-up](clean-up-used-up-the-grace-period.md)
- [A graceful restart runs finished Asynq tasks twice](stop-cuts-off-a-moved-job.md)
- [A graceful stop lost the jobs of workers that had just died](stop-lost-jobs-of-dead-workers.md)
- [A half-closed client lost the commands behind a pop that need not block](half-close-dropped-a-ready-pop.md)
- [A hand-over and a notice used up a request's time](hand-over-and-notice-used-up-a-requests-time.md)
- [A hand-written cluster file founded a cluster without the fixes of level 3](a-hand-written-file-founded-at-level-2.md)
- [A heal overfilled narrow links, and its test passed by luck](heal-overfilled-narrow-links.md)
- [A held `SCRIPT LOAD` skipped a shard that was added meanwhile](held-script-load-skipped-an-added-shard.md)
- [A holder that was started empty brought an abandoned file back](emptied-holder-passed-on-an-abandoned-file.md)
- [A job that was put back, or popped again, was listed after 65,536 later ones](put-back-job-was-listed-again.md)
- [A joined spare had no HTTP password](joined-spare-had-no-http-password.md)
- [A large retry, or one across slots, got `OOM` though it had been applied](large-retry-got-oom.md)
- [A late spare's file removed the only shard that served](late-spare-removed-a-serving-shard.md)
- [A long script that waited too long was told that its shard had no majority](long-script-was-told-of-no-majority.md)
- [A machine that returned voided the appointments that were made on 0.2.0](returning-machine-voided-later-appointments.md)
- [A mirror from a lagging Redis replica exited with 0](mirror-from-a-lagging-replica.md)
- [A mirror gave the wrong verdict](a-mirror-gave-the-wrong-verdict.md)
- [A mirror kept the old code of a library](mirror-kept-old-code-of-a-library.md)
- [A move during a cut stranded undelivered jobs](move-stranded-undelivered-jobs.md)
- [A move of expiring keys never ended](move-of-expiring-keys-never-ended.md)
- [A move under many waiting workers handed over again and again](move-under-many-waiters-kept-failing.md)
- [A new `endpoint` discarded the spool](new-endpoint-discarded-the-spool.md)
- [A node that had just started planned for the shards of the founding](a-restarted-node-planned-for-the-founding-shards.md)
- [A node that was about to exit took a new connection](exiting-node-took-a-connection.md)
- [A node that was formed by mistake amid an upgrade panicked at every start](form-amid-an-upgrade-panicked.md)
- [A node whose disk hung kept a removed user](hung-disk-kept-a-removed-user.md)
- [A node with an empty disk refused the applied file for ever](empty-disk-refused-the-file.md)
- [A paused node doubled a held push](paused-node-doubled-a-held-push.md)
- [A paused node replayed an import after the switch-over](a-paused-node-replayed-an-import.md)
- [A pipeline went on behind a `WB.ONCE` that got `OOM`](pipeline-passed-a-retrys-oom.md)
- [A pipeline went on behind a refused write](a-pipeline-went-on-behind-a-refused-write.md)
- [A pipelined `DBSIZE` starved transactions across shards](pipelined-dbsize-starved-transactions.md)
- [A producer's next job was taken for a copy](next-job-was-taken-for-a-copy.md)
- [A push ahead of a parked pop ran twice](push-ahead-of-a-parked-pop-ran-twice.md)
- [A push was dropped after its early `UNKNOWN`](early-unknown-dropped-a-push.md)
- [A put-back that had failed once failed for ever](put-back-repeated-an-error.md)
- [A re-sent pipeline lost its later pushes](resent-pipeline-lost-its-tail.md)
- [A refused `FUNCTION LOAD` took effect, and a confirmed `FUNCTION FLUSH` did not](crossing-changes-of-libraries.md)
- [A rehearsed restore took over the cluster's archive](rehearsal-took-over-the-archive.md)
- [A rehearsed restore wrote to the real cluster's archive](rehearsal-wrote-to-the-real-archive.md)
- [A rehearsal became the latest backup](rehearsal-became-the-latest-backup.md)
- [A restore with a new store went back to the old one](restore-went-back-to-the-old-store.md)
- [One host without the share spoiled the archive](one-unmounted-host-spoiled-the-archive.md)
- [A cluster's first `apply` turned the archive off](first-apply-turned-the-archive-off.md)
- [The archive offered a moment that lacked a removed shard](archive-offered-a-moment-without-a-removed-shard.md)
- [A removed seat came back with its last holder](removed-seat-came-back-with-its-holder.md)
- [A removed shard took its spool along](removed-shard-took-its-spool-along.md)
- [A removed user logged in at a node with an empty disk](removed-user-returned-with-an-empty-disk.md)
- [A restart archived its log again as one long segment](replay-archived-one-long-segment.md)
- [A restarted node of a grown cluster let a re-send through](widening-dropped-the-screen.md)
- [A restarted node's list of masters left out the added shards](list-of-masters-lacked-unheard-shards.md)
- [A restore after the loss of all disks undid every `apply`](backups-lacked-the-applied-file.md)
- [A restore amid an upgrade never formed](restore-amid-an-upgrade-never-formed.md)
- [A restore or an export took another cluster's archive](restore-took-another-clusters-archive.md)
- [A restore that had been undone gave one host's file to the running cluster](undone-restore-spread-a-hosts-file.md)
- [A restore that had run and was undone lost the jobs that a node had saved](undone-restore-lost-saved-jobs.md)
- [A restore took a free spare back to its first cluster file](restore-took-a-spare-back-to-its-first-file.md)
- [A restore with a new store brought back removed users](restore-with-a-new-store-brought-back-users.md)
- [A restored cluster never served if a drained node had kept its folder](restored-cluster-did-not-hear-a-drained-node.md)
- [A restored shard could be removed with its keys](restored-shard-could-be-removed.md)
- [A restored shard lacked a write across shards](restored-shard-lost-a-write-across-shards.md)
- [A retry ran after its shard had forgotten the first try](retry-outlived-its-first-try.md)
- [A returned job had no TTL after many other removals](returned-job-lost-its-ttl.md)
- [A returned job outlived its key](returned-job-outlived-its-key.md)
- [A returned job undid a `PERSIST`, and confirmed pushes vanished](returned-job-undid-persist.md)
- [A returning replica put delivered jobs in doubt](returning-replica-made-pops-late.md)
- [A second failure in a replacement stopped the shard](second-failure-in-a-replacement.md)
- [A second of ordinary commands stopped a shard for ten](flood-of-costly-writes-stops-a-shard.md)
- [A settled job was listed again](settled-job-was-listed-again.md)
- [A shard that was down held up a healthy shard's queue](down-shard-held-up-a-healthy-queue.md)
- [A shard that was restored into fewer regions could never be upgraded](restored-shard-never-rises.md)
- [A small request built gigabytes on every replica](small-request-builds-gigabytes.md)
- [A spare had three more ways to bring back what a restore had left behind](spares-still-brought-back-old-news.md)
- [A spare kept its region from being dropped](spare-kept-a-region-from-going.md)
- [A spare's old news unseated a restored cluster](old-spare-unseated-a-restored-cluster.md)
- [A stop of all nodes never ended](stop-of-all-nodes-never-ended.md)
- [A stream value of 16,378 bytes was restored wrongly, and its export crashed Redis](stream-value-of-16378-bytes.md)
- [A stub forgot what its key was](stubs-forgot-their-keys.md)
- [A suspended `apply` reported a lost edit as in force](suspended-apply-reported-success.md)
- [A take answered nil while jobs waited](take-answered-nil-while-jobs-waited.md)
- [A test demanded an empty ledger of a node that had stood still](test-demanded-an-empty-ledger.md)
- [A test of overload during a checkpoint passed by luck](overload-test-passed-by-luck.md)
- [A twin with an empty disk split the majority](twin-with-an-empty-disk.md)
- [A user's certificate worked as a node's key](user-certificate-joins-as-a-node.md)
- [A watch missed a key that came and went across shards](watch-missed-a-key-that-came-and-went.md)
- [A worker on an idle queue got the error of an old retry](idle-pop-outlived-its-id.md)
- [A write of several held keys starved](write-of-several-held-keys-starved.md)
- [A write that was answered as a read put finished jobs in doubt](write-as-read-counted-as-failed.md)
- [Above the hard limit, a take of many jobs got `OOM` for ever](batch-take-got-oom-for-ever.md)
- [Added nodes were witnesses before they had run](unstarted-nodes-were-witnesses.md)
- [After a restore, an unmounted share took the archive again](unmounted-share-after-a-restore.md)
- [An `apply` that added the first users said that no node answered](apply-took-ended-logins-for-silence.md)
- [An added shard never opened](added-shard-never-opened.md)
- [An applied hold or size limit held only in part](applied-settings-missed-connections.md)
- [An early `UNKNOWN` lost a worker's retry](early-unknown-lost-a-retry.md)
- [An emptied node that had restarted archived to a bare mount point](restarted-newcomer-archived-to-a-mount-point.md)
- [An emptied node whose own file had no users served everyone](emptied-node-without-users-served-everyone.md)
- [An equal job hid a lost one](equal-job-hid-a-lost-one.md)
- [An excuse beside a shard that had missed a move gave a slot two owners](excuse-beside-a-shard-that-missed-a-move.md)
- [An id that was used in another slot ended a blocked pop](id-of-another-slot-ended-a-pop.md)
- [An operator had no way past a request that kills every replica](no-way-past-a-request-that-kills.md)
- [An operator's word came back with a copy of the folder](waiver-comes-back-with-a-copy.md)
- [Atomic writes of cache keys were slow, or refused](atomic-cache-writes-were-slow-or-refused.md)
- [Client caches missed writes across shards](caches-missed-writes-across-shards.md)
- [Cluster clients never again heard the notifications of a master that had restarted](cluster-subscribers-lost-a-restarted-master.md)
- [Cluster subscribers silently missed the notifications of added shards](subscribers-missed-an-added-master.md)
- [Collections passed through shared holds](collections-passed-through-shared-holds.md)
- [Commands behind an interrupted blocking pop were refused for a false reason](writes-behind-an-ended-wait-were-refused.md)
- [Copies of keys lost their attributes](copies-of-keys-lost-their-attributes.md)
- [Decisions took their shard to 250% of `max_memory`](decisions-overfilled-their-shard.md)
- [Draining a shard's nodes in turn erased its history](drains-erased-the-history.md)
- [Files and options as people really make them](files-and-options-as-typed.md)
- [Files of zeros kept a node from starting](zeroed-files-stopped-a-node.md)
- [Five fixes of release 0.2.0 had no test](five-fixes-had-no-test.md)
- [Five small faults of the operator's tools](leftovers-and-silences-of-subcommands.md)
- [Flushes in one request took gigabytes](flushes-in-one-request-take-gigabytes.md)
- [Flushes that overlapped got `UNKNOWN` during a move](overlapping-flushes-got-unknown.md)
- [HAProxy without its drop-in hides a dead worker for 15 minutes](proxy-hides-a-dead-worker.md)
- [Held writes outgrew their node, and froze others at the heal](held-writes-outgrew-their-node.md)
- [Held writes were refused because they might be repeats](held-repeats-were-refused.md)
- [Jobs that a script returned as JSON missed the ledger](encoded-jobs-missed-the-ledger.md)
- [Jobs that a stopping node had saved were lost if it was replaced, and doubled by a restore](saved-jobs-missed-a-replacement-and-a-restore.md)
- [Jobs went back in the wrong order, or at the wrong end](requeue-reordered-jobs.md)
- [Large requests across shards were refused](large-requests-across-shards-were-refused.md)
- [Lettuce kept a marker among its masters for good](lettuce-kept-the-marker.md)
- [Lettuce lost a master's notifications when restarts followed each other closely](lettuce-went-deaf-after-close-restarts.md)
- [Lettuce's cache kept what it read in a cut](stale-reads-stayed-cached.md)
- [Lettuce's cache stayed stale when it was told to forget everything](lettuce-could-not-forget-everything.md)
- [Long reads were refused on an idle node](long-reads-are-refused.md)
- [Long stored names were read again and again, unpaid](long-names-are-read-unpaid.md)
- [A new holder that was asked to stop never settled](new-holder-never-settled.md)
- [A read that came in pieces waited for the stream behind it](read-in-pieces-waited-for-its-stream.md)
- [Merged arrival times ended lives late](merged-arrivals-ended-lives-late.md)
- [Monitors, caches and subscribers heard what their users may not](listeners-outlived-their-users.md)
- [New ports were announced before they opened](new-ports-were-announced-before-they-opened.md)
- [On an overloaded machine the demo reported jobs as booked twice](the-demo-reported-double-bookings.md)
- [One `XADD IDMP` let a held transaction push twice](idmp-hid-a-transactions-push.md)
- [One date gave different states as the archive grew](one-date-gave-two-states.md)
- [One key's `expired` event could come before its `set`](one-keys-events-swap.md)
- [One large pop makes a stopping node refuse pops for a minute](large-pop-prolongs-a-stop.md)
- [One library of functions made a whole export unloadable](library-makes-an-export-unloadable.md)
- [One machine's wrong clock ended leases, locks and lives early](one-wrong-clock-ended-leases-and-lives.md)
- [One publisher's messages came out of order](messages-swapped-around-a-paused-shard.md)
- [One unread pop of a million items stopped its shard](unread-large-pop-stops-a-shard.md)
- [Only one of two equal items could be put back](one-note-settled-equal-items.md)
- [Ordinary requests were charged for work that they did not do](ordinary-requests-are-overcharged.md)
- [Random reads between writes repeated](random-reads-repeated.md)
- [Redisson lost shard channels at a node's restart](redisson-lost-shard-channels.md)
- [Redisson's cache was never invalidated after a cut](redirected-cache-was-never-invalidated.md)
- [Refused writes froze a node with thousands of script workers](refused-writes-froze-a-node.md)
- [Refusing a worker's re-send ran its task twice](refused-copy-doubled-a-task.md)
- [Renames across shards stopped a shard](renames-across-shards-stopped-a-shard.md)
- [Replicas that were restored with different keys joined](replicas-restored-with-different-keys-joined.md)
- [Rivals depended on shard 0](rivals-depended-on-shard-0.md)
- [Shards ran different functions, or old ones](shards-run-different-functions.md)
- [Short lives across shards stopped `SCAN`](short-lives-across-shards-stopped-scan.md)
- [Streamed quorum reads of two shards are slow](streamed-quorum-reads-are-slow.md)
- [Streamed reads fell behind beside a slow witness](streamed-reads-fell-behind-a-slow-witness.md)
- [The HTTP port decided which nodes were restored, and backups missed the applied file](http-port-decided-who-is-restored.md)
- [The HTTP port showed and decided too much](http-port-showed-and-decided-too-much.md)
- [The archive had gaps after restarts, outages and added shards](archive-had-gaps.md)
- [The archive went to the mount point of a share](unmounted-share-took-the-archive.md)
- [The archive's latest date was an old state](latest-date-was-an-old-state.md)
- [The checks sent few writes across shards](checks-sent-few-writes-across-shards.md)
- [The cluster file's hold doubled pushes](hold-doubled-pushes.md)
- [The copy of a held write went unnoticed](held-copy-went-unnoticed.md)
- [The dead nodes of a small region were not replaced](small-region-stayed-unreplaced.md)
- [The job of a retried pop went back twice](retried-pop-went-back-twice.md)
- [The listed lives of hash fields filled every replica's memory](field-lives-fill-memory.md)
- [The manual had operators drop RQ's jobs from the ledger](manual-dropped-rq-jobs.md)
- [The retry of a `WB.ONCE FCALL` was called another command](fcall-retry-was-another-command.md)
- [The simulator's judge excused more than the promises do](judges-excused-too-much.md)
- [The sweep fell behind, filling a shard and delaying invalidations](sweep-falls-behind.md)
- [The waiters of streams took quadratic work](waiters-of-streams-take-quadratic-work.md)
- [The zone `+2` was read as `+20:00`](short-zone-offset-was-misread.md)
- [Two edits that never met both succeeded](applies-that-never-met.md)
- [Two kinds of exported library failed in Redis or Valkey](exported-libraries-that-failed.md)
- [Dates ran ahead after a clock was set back](dates-ran-ahead-of-a-set-back-clock.md)
- [Undelivered jobs changed places if their reports came apart](undelivered-jobs-changed-places.md)
- [Pops that `restore --shard` had undone were listed as in doubt](undone-pops-were-listed.md)
- [Two old disks undid confirmed writes](two-old-disks-undo-writes.md)
- [`trust-disk` accepted a copy that was one start old](trust-disk-accepted-a-copy-one-start-old.md)
- [Restarted processes beside an absent node waited for an operator](restarts-beside-an-absent-node-waited.md)
- [A planned rehearsal joined the original](planned-rehearsal-joined-the-original.md)
- [An undo left the plan's cluster file in force](undo-left-the-plans-file.md)
- [A restore was recorded after its first dates](restore-was-recorded-after-its-first-dates.md)
- [A throttling store failed restores, and the archive had needless gaps](store-errors-and-gaps-in-the-archive.md)
- [Two shards announced the end of one life](two-shards-announced-one-end.md)
- [Under `ulimit -d`, the first script ended every replica of its shard](first-script-ended-nodes-under-a-data-limit.md)
- [Undoing a whole restore shard by shard left slots with no owner](undo-by-shard-lost-slots.md)
- [Writes across shards overfilled a shard](writes-across-shards-overfilled-a-shard.md)
- [Writes at held keys are late under faults](writes-at-held-keys-are-late-under-faults.md)
- [Writes of cache keys were half applied](writes-of-cache-keys-were-torn.md)
- [`--verify-only` passed while an earlier import's write could land](verification-passed-beside-a-pending-write.md)
- [`CLIENT ID` gave the same ids after a restart](client-ids-repeated.md)
- [`EXPIREAT` let a re-sent push through `unique_pushes`](expireat-let-a-resend-through.md)
- [`INFO` stood still on a starved node](info-lagged-on-a-starved-node.md)
- [`waybill check` excused a subscriber's gap beside any two faults](judge-excused-gaps-beside-mild-faults.md)
- [`UNSUBSCRIBE` was answered without the last messages of a shard that was down](unsubscribe-passed-a-lost-shards-messages.md)
- [`WB.ONCE id RENAME` into a full shard panicked its node](rename-into-a-full-shard-panicked.md)
- [`XREAD BLOCK` missed an entry that was removed at once](blocked-reader-missed-an-entry.md)
- [`apply` overlooked edits on the hosts](apply-overlooked-edits-on-hosts.md)
- [`apply` stuck to a node that had been cut off](apply-stuck-to-a-cut-off-node.md)
- [`apply` took a limit of 2 bytes, and an archive that could not be written](apply-took-useless-settings.md)
- [`apply` took files that locked the admin out](apply-locked-the-admin-out.md)
- [`backups` listed a date that `restore` refused](new-shard-stood-in-for-a-missing-one.md)
- [`drain` and `replace` hung, or reported a false success](drain-misjudged-its-end.md)
- [`excuse --region` failed amid an upgrade, though it had worked](excuse-failed-amid-an-upgrade.md)
- [`lost --put-back` repeated a job whose stream had been deleted](deleted-stream-hid-a-delivery.md)
- [`lost --put-back` repeats a job that left no trace](put-back-repeats-a-job-that-left-no-trace.md)
- [`restart` waited for a node that had been drained](restart-awaited-a-drained-node.md)
- [`restore-keys` forgot parts of a stream](restore-keys-forgot-parts-of-a-stream.md)
- [`restore-keys` gave up at one refused read](restore-keys-gave-up-at-a-refused-read.md)
- [`restore` passed over a spare that had held a seat](restore-passed-over-former-spares.md)
- [`status --can-stop` took a holder for a spare](can-stop-took-a-holder-for-a-spare.md)
- [`waybill local resize` left out a spare that had joined by token](local-resize-left-out-a-joined-spare.md)
- [`waybill lost` could not tell of a job that its node's alarm had named](full-history-hid-an-alarms-loss.md)
- [`waybill lost` left out a region whose lane was closed](closed-lane-hid-lost-jobs.md)
- [`waybill lost` misjudged where a push could be waiting](lost-asked-the-wrong-nodes.md)
- [`waybill lost` named jobs that had run](lost-named-jobs-that-had-run.md)
- [`waybill lost` read only the latest 250,000 takes](lost-read-one-page-of-takes.md)
- [A restart refused its clients, and Asynq ran finished tasks again](restart-refused-its-clients.md)
- [A large push got `UNKNOWN` when its replica stopped politely](upload-ran-late-at-a-polite-stop.md)
- [Queue libraries timed out under a hold](libraries-timed-out-under-a-hold.md)
- [A container's node ignored SIGTERM while it recovered](first-process-ignored-sigterm.md)
- [`waybill restart` halted at a node that was still starting](restart-halts-at-a-starting-node.md)
- [`waybill unclaimed` skipped keys past a shard's first 1,000](unclaimed-skipped-keys.md)
- [A pipelined push outlived its failed hash](push-outlived-its-hash.md)
- [An aborted push made the stream of a take with three pairs](aborted-push-made-a-stream.md)
- [A transaction ran without a command whose option its shard did not know](transaction-ran-without-a-later-option.md)
- [A full shard put off the retry of a request across shards](full-shard-put-off-a-retry-across-shards.md)
- [A large write got `CROSSSLOT` at a cluster's first move](large-write-at-the-first-move.md)
- [`SCRIPT LOAD` said "not applied" of a script that ran](script-load-said-not-applied.md)
- [ioredis got shard messages twice after a move or a restart](ioredis-got-shard-messages-twice.md)
- [ioredis's subscriber stayed deaf after a cut](subscriber-stayed-deaf-after-a-cut.md)
- [Guesses under a hold discarded jobs, refused new writes and undid acknowledged ones](guesses-under-a-hold.md)
- [`SLOWLOG`, `CLAIM`, `rebalance` and a stuck queue](stray-argument-false-nil-and-two-blind-spots.md)
- [A `WB.ONCE` id lapsed before the hold did](once-lapsed-within-the-hold.md)
- [Held connections read ahead beyond their bound](held-input-was-not-counted.md)
- [A kept push was dropped as overtaken](kept-push-was-dropped-as-overtaken.md)
- [Narrow links collapsed under their own parity](narrow-links-collapsed-under-their-own-parity.md)
- [Short ticks refilled narrow links every few seconds](short-ticks-refilled-narrow-links.md)
- [Late answers under other dice](late-answers-under-other-dice.md)
- [Restarts left jobs of RQ and Dramatiq waiting](restarts-left-jobs-waiting.md)
- [A push behind a save in another database got an error](push-behind-a-save-in-another-database.md)
- [Full disks stopped their shard](full-disks-stopped-their-shard.md)
- [Sick nodes kept their seats and their clients](sick-nodes-kept-their-seats-and-clients.md)
- [A long script failed a neighbouring shard over](a-long-script-failed-a-neighbouring-shard-over.md)
- [A refused push kept its slot shut](a-refused-push-kept-its-slot-shut.md)
- [A restore through old disks took the wrong writes](a-restore-through-old-disks-took-the-wrong-writes.md)
- [Judges claimed more than the documents](judges-claimed-more-than-the-documents.md)
- [A re-sent pipeline's library discarded a popped job](resent-pipeline-discarded-a-job.md)
- [`waybill check` allowed no turns at held keys](check-allowed-no-turns.md)
- [Hand-overs put off the error of a request across shards](hand-overs-put-off-an-error.md)
- [One waiting booking sent all others by holds](one-waiting-booking-sent-all-by-holds.md)
- [A bad delay dropped a leased job](a-bad-delay-dropped-a-leased-job.md)
- [redis-py's cluster client could not publish](a-cluster-client-could-not-publish.md)
- [A confined user learnt forbidden names](a-confined-user-learnt-forbidden-names.md)
- [A token that Lua had rounded finished another job](a-rounded-token-finished-another-job.md)
- [`status` advised emptying the only copy of the last writes](advice-to-empty-the-only-copy.md)
- [`apply` exited with 0 though no node had saved the file](apply-on-full-disks-was-forgotten.md)
- [A restored node, or one with a damaged file, let removed users in](backup-without-its-users.md)
- [A bundle carried a strict connection's writes past a refused one](bundle-passed-a-strict-refusal.md)
- [A bundle passed a write that was tried as a read](bundle-passed-a-tried-write.md)
- [`--can-stop` counted a fifth voter whose disk took no write](can-stop-counted-a-fifth-voter-with-a-hung-disk.md)
- [`CLIENT REPLY ON` went unanswered, and `RESET` forgot the library](client-reply-on-went-unanswered.md)
- [A worker that closed while its pop committed lost the job](closing-worker-lost-its-job.md)
- [Cluster clients repeated pipelines, and discarded retried pops](cluster-clients-repeated-pipelines.md)
- [Settings that could not have been meant were accepted silently](doubtful-settings-were-accepted-silently.md)
- [Cluster clients repeated `EXEC` without its `WATCH`](exec-was-repeated-without-its-watch.md)
- [`export` and `restore-keys` dated expiries up to 50 ms late](export-dated-expiries-late.md)
- [`export` dropped jobs in doubt](export-dropped-jobs-in-doubt.md)
- [GLIDE discarded the pops that it had kept while it reconnected](glide-discarded-pops-that-it-had-kept.md)
- [Under a hold, a half-close dropped a pipeline's tail](half-close-dropped-a-held-pipelines-tail.md)
- [The history lacked delayed and dead jobs](history-lacked-delayed-and-dead-jobs.md)
- [`restore` told a seat's holder that it needed no data](holder-told-it-needs-no-data.md)
- [`INFO` hung as a reading gateway started](info-hung-as-a-gateway-started.md)
- [A request that was in doubt when events were turned on had none](job-in-doubt-had-no-event.md)
- [One job in doubt stopped the scripts of its queue's tag](job-in-doubt-stopped-its-tags-scripts.md)
- [A node that was killed forgot the jobs of a worker that had just died](killed-node-forgot-a-dead-workers-jobs.md)
- [Six libraries lost or doubled jobs with the manual's settings](libraries-lost-or-doubled-jobs.md)
- [The `[[lost]]` alarm was silent when it could not tell](lost-alarm-was-silent-when-it-could-not-tell.md)
- [`lost` could not ask a node that is only a gateway](lost-could-not-ask-a-gateway.md)
- [Lua's `bit` differed from Redis's for large numbers](luas-bit-differed-for-large-numbers.md)
- [The jobs of an overwritten schedule looked lost](overwritten-schedule-looked-lost.md)
- [A part had no bound on its bytes](part-had-no-bound-on-its-bytes.md)
- [A pop that waited in a kept port was never late](pop-in-a-kept-port-was-not-late.md)
- [A job that was promised to a dead node's worker waited out its lease](promised-job-waited-out-its-lease.md)
- [Pruning deleted kept snapshots after one failed `stat`](pruning-after-a-failed-stat.md)
- [`lost --put-back` did not ask a machine that had been replaced](put-back-skipped-a-replaced-machine.md)
- [A read of the stream of leases failed its pipeline](read-of-leases-failed-its-pipeline.md)
- [`recover` lost writes from before the date that it printed](recover-printed-too-late-a-date.md)
- [A refused command made the library discard the job beside it](refused-command-discarded-a-job.md)
- [`remove-shards` dropped a shard's history when it was run again](remove-shards-run-again-dropped-the-history.md)
- [A requeue threw away a job whose place a newer value had](requeue-threw-a-job-away.md)
- [`unclaimed --requeue` went on past a failure, and so reordered jobs](requeue-went-on-past-a-failure.md)
- [A script that was sent again crashed a stopping node](resent-script-crashed-a-stopping-node.md)
- [A restore that was run again forgot the data that it had replaced](restore-could-not-be-interrupted.md)
- [The retry of an applied `WB.ONCE` got `CROSSSLOT`](retry-got-crossslot.md)
- [The retry of an applied write got `OOM` while one shard was full and another out](retry-got-oom-beside-a-shard-that-was-out.md)
- [Scripts of one commit shared their `TIME`](scripts-of-one-commit-shared-their-time.md)
- [A push that waited for its user's share was no follow-up](slowed-push-was-no-follow-up.md)
- [A damaged small file stopped a node at every start](small-file-stopped-a-node.md)
- [A spare with a full disk took a seat ahead of a sound one](spare-with-a-full-disk-took-a-seat.md)
- [While the store was away, the spool made writes get `OOM`](spool-took-the-datas-room.md)
- [A new shard's spooled log lost its base in a restart](spooled-log-without-its-origin.md)
- [A stale booking stopped a strict worker](stale-booking-stopped-a-strict-worker.md)
- [A large pipeline got holes when its first write timed out](stalled-pipeline-got-holes.md)
- [`status` omitted delayed jobs until a worker had asked](status-omitted-delayed-jobs-without-workers.md)
- [A take outlived the failed booking ahead of it](take-outlived-its-booking.md)
- [The subcommands kept their user's hold and stale reads](tools-kept-their-users-hold-and-stale-reads.md)
- [Without the HTTP ports, the subcommands trusted an old file](tools-trusted-an-old-file.md)
- [An undone restore left no gap in the history](undone-restore-left-no-gap-in-the-history.md)
- [An undone restore of one shard tore acknowledged transactions](undone-restore-tore-transactions.md)
- [An archive that could not be read passed for an unused one](unreadable-archive-passed-for-unused.md)
- [A correction of the wall clocks moves a date that was given](wall-clock-moves-a-given-date.md)
- [A token was given again after its stream was deleted](a-token-was-given-again-after-a-delete.md)
- [On a node with several shards, the history kept the data's room](history-kept-the-datas-room.md)
- [Spent jobs hid a due job, and a later pair got its turn](spent-jobs-hid-a-due-job.md)
- [Two lists of a take could share a stream](two-lists-shared-a-stream.md)
- [Wide bounds on the clock voided every copy of a batch](wide-bounds-voided-every-copy.md)
- [Bookings starved behind pushes and large writes](bookings-starved-behind-pushes.md)
- [A push that never took effect cancelled a `WATCH` of its list](failed-push-cancelled-a-watch.md)
- [A flush and a booking waited for each other](flush-and-booking-waited-for-each-other.md)
- [A gateway's thread spun after each pop, where trips are slow](gateway-spun-after-each-pop.md)
- [Large writes evicted each other for ever](large-writes-evicted-each-other.md)
- [`add-shards` took the name of a machine that had joined](new-node-took-a-joined-name.md)
- [One slow commit had a whole line of writes refused](one-slow-commit-refused-a-whole-line.md)
- [Questions about pledges made every job slower](pledges-lengthened-head-starts.md)
- [Reads failed though their shard took writes](reads-failed-beside-a-working-shard.md)
- [A refused pipeline of jobs froze its node](refused-jobs-froze-their-node.md)
- [Replies took a node past 4 GB](replies-outgrew-their-node.md)
- [A restore or its undo left times out of the archive while the store was away](restore-in-an-outage-of-the-store.md)
- [Searches of a backlog stopped their shard](searches-of-a-backlog-stopped-their-shard.md)
- [A mass of spent jobs stopped their queue](spent-jobs-stopped-their-queue.md)
- [A starved node refused its region's pops](starved-node-refused-its-pops.md)
- [A log that nobody read kept its node from ending](stuck-log-kept-a-node-from-ending.md)
- [A take answered nil beside a due job whose booking then failed](take-passed-over-a-due-job.md)
- [The benchmark saw a moving job twice](the-benchmark-saw-a-moving-job-twice.md)
- [Held writes were refused at the heal](held-writes-are-refused-at-the-heal.md)
- [A balancer closed new connections in a cut, even under a hold](balancer-closed-connections-in-a-cut.md)
- [Our claim for Celery dropped the copies for other queues](celery-claim-dropped-copies.md)
- [The job made each checkpoint rewrite its whole shard](checkpoints-rewrote-the-whole-shard.md)
- [After an undo, a replica with an empty disk tore transactions](empty-disk-tore-transactions-after-an-undo.md)
- [One flipped bit in `scripts` kept a node from starting](flipped-bit-in-a-stop-stopped-a-node.md)
- [A full ledger took more memory than the manual allows](full-ledger-outgrew-its-node.md)
- [A full shard made queue libraries drop jobs](full-shard-made-libraries-drop-jobs.md)
- [A push that was held through a standstill was judged as of too early a time](held-push-was-dated-too-early.md)
- [With a fifth voter and a region out, a hung disk kept its seat](hung-disk-kept-its-seat-beside-a-fifth-voter.md)
- [A spare whose disk hung or was too small took a seat](hung-or-small-spare-took-a-seat.md)
- [One wall clock of two steps the calendar](one-of-two-wall-clocks-steps-the-calendar.md)
- [Pushes and pops crowded each other out](pushes-and-pops-crowded-each-other-out.md)
- [A put-back repeated a requeue that had come since its look](put-back-repeated-a-requeue.md)
- [Replacing every machine locked the tools out](replacing-every-machine-locked-the-tools-out.md)
- [Unread replies of writes took a node to 3.5 GB](replies-of-writes-outgrew-their-node.md)
- [`restore --replace` left a cluster that refused every write](restore-left-no-room-for-writes.md)
- [Restored spares did not take their seats](restored-spares-took-no-seats.md)
- [A retry ran again after a long outage that no author had seen whole](retry-ran-again-after-a-long-outage.md)
- [RQ's scheduler queued its jobs twice](rq-scheduler-queued-jobs-twice.md)
- [A shard was added to nodes that were stopping](shard-was-added-to-stopping-nodes.md)
- [A short pause stranded reads in another region](short-pause-stranded-reads-abroad.md)
- [Slices let a busy replica fall behind](slices-let-a-busy-replica-fall-behind.md)
- [Small writes waited behind those of a few kilobytes](small-writes-waited-behind-medium-ones.md)
- [A pipelined script that only read saw an earlier `TIME` than the one before it](time-of-reading-scripts-went-backward.md)
- [Two more rehearsals reached the real archive](two-more-rehearsals-reached-the-archive.md)
- [`undo-restore` missed the shards that had been added or removed](undo-missed-added-and-removed-shards.md)
- [A write passed a flush, which then got `UNKNOWN` with no fault](write-passed-a-flush.md)
- [`waybill check` failed a write that the nearest rule allows](check-failed-a-pair-under-nearest.md)
- [A shard that was drained and then restored hid the gap in its history](drained-and-restored-shard-hid-its-gap.md)
- [An emptied store looked healthy, and had nothing to restore](emptied-store-looked-healthy.md)
- [Pops that found nothing starve the pushes in their sockets](empty-pops-starve-pushes-in-their-sockets.md)
- [An export amid a move had old values, and exited with 0](export-was-stale-amid-a-move.md)
- [The fifth voter refused the restore of one shard](fifth-voter-refused-a-shards-restore.md)
- [An idle node that reached nobody passed `/ready/reads`](idle-node-that-reached-nobody-was-ready.md)
- [A killed worker of RQ took its job with it](killed-rq-worker-took-its-job-along.md)
- [Jobs in `MULTI` among plain ones took their own commits](mixed-transactions-took-a-commit-each.md)
- [The memory of a slow commit refused a pop in an idle shard](old-slow-commit-refused-a-pop.md)
- [Plain overload leaves accepted writes `UNKNOWN`](overload-leaves-accepted-writes-unknown.md)
- [A quorum read told too short a TTL](quorum-reads-told-a-short-ttl.md)
- [`rebalance` blamed `limits.max_memory` when the disks were the limit](rebalance-blamed-memory-for-disks.md)
- [A restore left every seat with a machine that was gone](restore-left-gone-machines-in-their-seats.md)
- [A clock that was found on slow answers lengthened all lives](slow-answers-lengthened-lives.md)
- [A slow link to the store failed a restore](slow-store-failed-a-restore.md)
- [Slow syncs were found only by chance](slow-syncs-were-found-only-by-chance.md)
- [Two needless refusals of stale reads](stale-reads-are-refused-in-a-cut.md)
- [A replica that needed a checkpoint kept its gateways, whose writes got `UNKNOWN`](stranded-replica-took-writes.md)
- [The libraries on streams timed out under a hold](stream-libraries-timed-out-under-a-hold.md)
- [Three requests were too costly at every try](too-costly-at-every-try.md)
- [An undo after most seats had changed hands stopped the shard](undo-after-seats-changed-stopped-the-shard.md)
- [Workers behind HAProxy went on waiting at a dead node](workers-waited-at-a-dead-node-behind-the-proxy.md)
