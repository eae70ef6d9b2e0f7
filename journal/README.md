# Journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses.
An entry describes the code as it was then; [docs/](../docs/README.md) describes it as it is. If a decision no longer
stands, the entry's first line says what replaced it. [known-bugs.md](known-bugs.md) lists what is wrong today, and [bugs/](bugs/README.md) has an entry for each bug, fixed or open.

**Ordering**

- [why-lanes.md](why-lanes.md): why each region writes its own lane, and why the protocol is our own
- [commit-rules.md](commit-rules.md): how many disks a write waits for
- [log-only-replica.md](log-only-replica.md): a fifth voter with no keys
- [former-holders.md](former-holders.md): a replaced machine may only be cut off
- [old-disks.md](old-disks.md): why replicas that restart together wait for every peer
- [sync-note.md](sync-note.md): why they need not, if their machines have stayed up
- [founding-level.md](founding-level.md): the level at which a new cluster begins
- [cost-of-level-3.md](cost-of-level-3.md): three loads before and after the fixes of level 3
- [failover.md](failover.md): sealing a dead lane in two one-way trips
- [last-word.md](last-word.md): a dead process leaves a last word
- [nearest-commit.md](nearest-commit.md): committing at the nearest region
- [company.md](company.md): why load feeds no failure detector
- [slow-lanes.md](slow-lanes.md): keeping one bad link or slow node from setting everyone's tail
- [large-messages.md](large-messages.md): large envelopes in pieces, and deadlines that follow progress
- [transport.md](transport.md): parity on a QUIC stream, and why repeats beat relaying through bursts
- [congestion.md](congestion.md): a congestion controller for writes that cannot slow down
- [head-starts.md](head-starts.md): stamping ahead of the clock, so that reads need not wait
- [stragglers.md](stragglers.md): how a replica learns that it is the slow one
- [safety-and-liveness.md](safety-and-liveness.md): keeping the heuristics from the safety rules' state
- [core-and-heuristics.md](core-and-heuristics.md): the safety rules as a type that knows no heuristic, their golden scripts, and the model
- [beat-intervals.md](beat-intervals.md): how often to beat, for latency and for idle cost
- [proved-clock.md](proved-clock.md): bounds on the cluster's clock, from majorities of votes
- [one-owner-of-time.md](one-owner-of-time.md): who decides that a process was paused
- [lives-by-stopwatch.md](lives-by-stopwatch.md): lives by stopwatch
- [settling-in-one-step.md](settling-in-one-step.md): repaying and settling lives in one step
- [one-clocks-word.md](one-clocks-word.md): why no life ends on one clock's word, and how a suspended machine tells that a reply is late
- [order-time-and-calendar.md](order-time-and-calendar.md): why order time only counts, and dates are an offset from it

**Clients and commands**

- [visible-time.md](visible-time.md): linearizable reads without a round trip, and all that they replaced
- [gateway-layers.md](gateway-layers.md): the gateway in layers, and answering within 1.5 s
- [plans-and-tickets.md](plans-and-tickets.md): enums in place of a bag of flags and reserved numbers, and one sense for five words
- [waiting-writes.md](waiting-writes.md): slowing a pipeline while its replies flow, in place of refusing it after 700 ms
- [cutting-one-pipeline.md](cutting-one-pipeline.md): no hole behind a shard's `OOM`, and costly commands that hold up only their own connection
- [cluster-address.md](cluster-address.md): letting clients route, with no agreement on who is alive
- [fences.md](fences.md): refusals end as the error leaves, and no node redirects
- [whole-jobs.md](whole-jobs.md): a hand-out follows its saves, and many jobs go as a convoy
- [quicker-bookings.md](quicker-bookings.md): a booking awaits no notice of its job's hash, and its `WB.DONE` runs last
- [keepers.md](keepers.md): any list of masters finds every key
- [databases.md](databases.md): databases as more slots, and a hold that the operator sets
- [queue-libraries.md](queue-libraries.md): what eight job-queue libraries taught, and why a script counts for more than its size
- [sessions-not-op-ids.md](sessions-not-op-ids.md): exactly once by numbered batches
- [runs-across-shards.md](runs-across-shards.md): one time for a pipeline that spans shards
- [stamps.md](stamps.md): rounds that kept failing at 60 shards, and asking one replica instead
- [hot-reads.md](hot-reads.md): reads that made each other stale for ever, and sharing a hot key's answers
- [small-print.md](small-print.md): waiters that keep their place, and strict pipelines
- [leases.md](leases.md): why the gateway, and not the shard, says how long a parked pop lives
- [leases-on-lists.md](leases-on-lists.md): jobs that come back by themselves
- [consumer-groups.md](consumer-groups.md): groups by date, as further elements of a stream, and in pages
- [returning-undelivered-items.md](returning-undelivered-items.md): why an item that nobody got goes back
- [one-entry-for-a-removal.md](one-entry-for-a-removal.md): listing each removal once, by its name
- [places-to-extend.md](places-to-extend.md): changed keys, chores, parking, rows and types
- [pubsub.md](pubsub.md): messages from a tail that is not replicated, and counts from a census that is
- [subscribers.md](subscribers.md): inboxes that keep a subscriber's costs to itself, and a feed that follows the shards
- [lua.md](lua.md): scripts that every replica runs
- [patching-lua.md](patching-lua.md): charging for work inside the interpreter, and stopping it without its own errors
- [stopping-a-script.md](stopping-a-script.md): naming the script that ends a node, and skipping it without losing a write
- [sets-and-streams.md](sets-and-streams.md): new types from the old structures
- [keyspace-structures.md](keyspace-structures.md): a B+ tree for keys, and packed blocks for lists
- [redis-compatibility.md](redis-compatibility.md): matching Redis by asking it
- [uploads.md](uploads.md): a large write goes in paced fragments, and commits as a reference
- [sharing-uploads.md](sharing-uploads.md): an upload window that cannot leak, and turns that starve nobody
- [small-requests-large-costs.md](small-requests-large-costs.md): bounding what a short request can cause
- [metering.md](metering.md): one meter for every request, in place of marking costly commands
- [long-requests.md](long-requests.md): long requests
- [admission-by-real-time.md](admission-by-real-time.md): costly writes, late commits and large clean-ups, in a patch that is not merged
- [once-records.md](once-records.md): packing `WB.ONCE` records, and a repeated pop after a requeue

**The node**

- [one-loop.md](one-loop.md): one event loop, and what a local read costs
- [links.md](links.md): links between nodes, and what to do when one goes silent
- [quic-in-the-node.md](quic-in-the-node.md): a thread for packets, why bulk links went back to TCP, fixed packets, and a fallback that met a slow start
- [delivery.md](delivery.md): knowing that a pop's reply arrived
- [follow-ups.md](follow-ups.md): receipts for what a script removes and returns, and a stopping node that waits for the writes behind it
- [pools-across-nodes.md](pools-across-nodes.md): gossip about client hosts, so that a push which another node fails is not lost without a trace
- [finding-lost-jobs.md](finding-lost-jobs.md): finding the jobs that a scheduler has lost
- [history-of-removals.md](history-of-removals.md): a history of removed items
- [ledger-keeps-facts.md](ledger-keeps-facts.md): the ledger keeps only what a node knows
- [unread-replies.md](unread-replies.md): a worker that dies with replies unread
- [late-replies.md](late-replies.md): a client that times out, keeps its socket and discards the reply
- [pipeline-retries.md](pipeline-retries.md): an error that made go-redis repeat applied writes
- [cluster-client-retries.md](cluster-client-retries.md): when cluster clients re-send, and a restart that gave them cause

**Speed**

- [baseline.md](baseline.md): the first working version, and its numbers
- [peak-throughput.md](peak-throughput.md): half a million pops a second from one list
- [one-tick.md](one-tick.md): one tick for envelopes, syncs and heartbeats
- [one-thread-or-three.md](one-thread-or-three.md): when the parts of a node share a thread
- [waiting-for-witnesses.md](waiting-for-witnesses.md): asking ahead, busy witnesses, and more pings
- [gateway-cost.md](gateway-cost.md): what a gateway spends on a command
- [pops-first.md](pops-first.md): what a full node serves first
- [admission.md](admission.md): how much a gateway lets into a shard, who goes first, and when a pop is refused
- [teams.md](teams.md): counting work by user, a share of it, and a memory cap for each database
- [overload.md](overload.md): a fault at full load, and four reasons why the cluster did not recover
- [detours.md](detours.md): why losing one node was worse than losing a region
- [two-sides.md](two-sides.md): a thread for the gateway, and what the peak ran into next
- [grid.md](grid.md): 14 packets a turn in place of 118, by way of a node that nobody relies on, and why it was removed
- [starved.md](starved.md): what a starved or restarting node costs the others
- [event-loop.md](event-loop.md): always two threads, a pure core between them, and one rule for pacing
- [idle-cost.md](idle-cost.md): clocks, gossip and pings that cost a node more the larger its cluster was
- [pacing.md](pacing.md): waking less on a crowded machine, and not sleeping on a roomy one

**Storage**

- [vote-first.md](vote-first.md): a restart votes before it has loaded its keys
- [log-format.md](log-format.md): what a sync costs, and telling a torn tail from damage
- [checkpoints.md](checkpoints.md): writing only changed slots, within twice the data
- [overlays.md](overlays.md): writing only changed keys, and where a restart's time goes
- [planted-glue-bugs.md](planted-glue-bugs.md): an early acknowledgement and a stale checkpoint that the tests missed
- [disk-bound.md](disk-bound.md): slowing writers to keep the disk in bounds, and a restart that took 20 GB
- [rejoining.md](rejoining.md): a catch-up that never ended, and keeping pace before reopening
- [healing.md](healing.md): ten minutes away, and three million held writes
- [catching-up.md](catching-up.md): a log copied three times, and a donor that was innocent
- [returning.md](returning.md): catching up from all peers at once, waiting for none, and reads on a detour
- [giving-way.md](giving-way.md): why a rebuild slows down when its shard's commits are late
- [rebuilding.md](rebuilding.md): a rebuild that never ended, and how much log a sender must keep
- [backup-and-recovery.md](backup-and-recovery.md): backups at one point of the order, and recovery from one disk
- [frozen-meaning.md](frozen-meaning.md): a crate for what is replicated, its numbers by level, and files that pin what a log means
- [upgrades.md](upgrades.md): keeping a new command out of a shard until every replica has it
- [moving-data.md](moving-data.md): importing from Redis, and restoring slots that have moved
- [foundings.md](foundings.md): naming a founding without a coordinator, and sessions that outlive one

**Operating**

- [tls-and-passwords.md](tls-and-passwords.md): binding links to a cluster, and checking passwords
- [logins.md](logins.md): logging in by certificate, and a password for the HTTP port
- [permissions.md](permissions.md): one guard for gateways and scripts, and filtering what `KEYS` shows
- [crowding-out.md](crowding-out.md): idle sockets, password guessers and unfinished commands
- [seeing.md](seeing.md): one picture of a cluster that has no centre
- [following-the-guide.md](following-the-guide.md): the operations guide on real machines, and a balancer that split a pool
- [fleet.md](fleet.md): 88 machines, a direct route that lost to the gateway, and a rebuild bound by one connection
- [slot-moves.md](slot-moves.md): moving slots through the two shards' own logs
- [short-hand-overs.md](short-hand-overs.md): declining a late *take*, and braking the writers that outrun a copy
- [draining.md](draining.md): why receipts stay with the giver, and three wrong answers after a move
- [one-owner.md](one-owner.md): one owner for each slot, through restores, old disks, and shards that come and go
- [asking-every-shard.md](asking-every-shard.md): why a restarted shard waits for all the others, and what no system could tell
- [every-shard-logs-a-move.md](every-shard-logs-a-move.md): every active shard logs a move before its slots are given
- [resizing.md](resizing.md): growing and shrinking with a command that keeps no state
- [scale.md](scale.md): what grows with the cluster, what breaks at 1,000 nodes, and adding shards

**Testing and measuring**

- [ordering-simulator.md](ordering-simulator.md): a simulator that can fail
- [cluster-simulator.md](cluster-simulator.md): simulating a whole cluster, and what that found
- [simulating-the-host.md](simulating-the-host.md): putting storage policy, the delivery check and settings under the simulator
- [finite-nodes.md](finite-nodes.md): simulated nodes that can be overloaded
- [one-slow-replica.md](one-slow-replica.md): how a queue on one replica's way in stopped its region and throttled its shard
- [steady-lanes.md](steady-lanes.md): why a busy shard closed its lanes, and now seldom does
- [fewer-loops.md](fewer-loops.md): doing without each feedback loop of the order, and which four went
- [deleting-and-replacing.md](deleting-and-replacing.md): simulating `DEL`, `FLUSHALL`, expiries and replaced machines
- [drawing-features.md](drawing-features.md): every seed draws its features, and the judge keeps its rules while slots move
- [tracing-a-sweep.md](tracing-a-sweep.md): the failing seeds of a large sweep, and whether the system or the judge was wrong
- [sweep-before-0.3.md](sweep-before-0.3.md): 1,175 default seeds and 260 with the new features, and what became of each failure
- [stalls-after-the-tick.md](stalls-after-the-tick.md): a debt counted twice, a ceiling too far ahead, and fetches that piled up on narrow links
- [check.md](check.md): judging millions of operations from outside
- [audit.md](audit.md): an audit from the documents alone, and what it found
- [one-checker.md](one-checker.md): moving the audit's checks into `waybill check`, and the measuring scripts into the lab
- [cost-of-correctness.md](cost-of-correctness.md): the speed before and after the fixes of lost data, wrong answers and clocks
- [cost-of-the-layout.md](cost-of-the-layout.md): the lines and the speed before and after the machine, the host and the core were set apart
- [judging-real-time.md](judging-real-time.md): strict serializability in all three checkers, and what wrong clocks excuse
- [delay-proxy.md](delay-proxy.md): the wide-area network of a local cluster
- [lossy-network.md](lossy-network.md): a test network that loses real packets, so that the kernel's TCP meets the loss
- [reads-at-one-time.md](reads-at-one-time.md): answering a connection's reads as of rising times, from old versions
- [sharing-a-turn.md](sharing-a-turn.md): writes pass queued reads, and connections share a replica by cost
- [timing-reads.md](timing-reads.md): what linearizable reads cost, and spinning only for forwarded ones
- [audit-runs.md](audit-runs.md): what the audit has found
- [checking-0.3.md](checking-0.3.md): an independent check of the whole job under faults, before release 0.3
- [quick-tests.md](quick-tests.md): one build and one runner for all tests
- [steady-tests.md](steady-tests.md): how often the tests of real processes fail by chance
- [companions.md](companions.md): a pop shares the fate of its pipeline
- [every-save.md](every-save.md): a hand-out awaits every save, where that takes a few commits
- [how-tools-connect.md](how-tools-connect.md): every subcommand connects in one way, and says "none" only for all slots
- [kept-verdicts.md](kept-verdicts.md): verdicts for a shard that is put back
- [library-set-ups.md](library-set-ups.md): set-ups for libraries that lose or double jobs
- [quiet-full-runs.md](quiet-full-runs.md): why full runs of the tests kept failing, and the two stages of a run
- [cost-of-the-redesigns.md](cost-of-the-redesigns.md): what the redesigns cost together
- [repayments-under-jitter.md](repayments-under-jitter.md): why late messages stalled a shard with short TTLs
- [judging-answer-times.md](judging-answer-times.md): judging how long an answer takes
- [review-of-changed-tests.md](review-of-changed-tests.md): an independent check of the tests that changed since `da9cfe78`
- [release-0.3.md](release-0.3.md): what was checked for release 0.3.0, and how the code has grown
- [changes-before-0.1.md](changes-before-0.1.md): changes between `3a93944a` and release 0.1
- [results-of-0.1.md](results-of-0.1.md): results up to release 0.1
- [earlier-results.md](earlier-results.md): the results on one machine before that
- [load-generator.md](load-generator.md): a load generator that cannot flatter

## Transactions, the cache and the fleet

- [Requests across shards](requests-across-shards.md)
- [A job's requests commit in all their slots at once](parallel-commit.md)
- [Neighbours in a pipeline commit as one request](bundles.md)
- [A busy node lends its reading connections to further gateways](reading-gateways.md)
- [Busy shards of one node advance side by side](shard-threads.md)
- [Giving memory back](compaction.md)
- [Shards of 25 GB](large-shards.md)
- [Compressing the traffic between regions](compression.md)
- [Lists that ignore a re-send](safe-re-sends.md)
- [No guessing under a hold](no-guessing.md)
- [Writes that change nothing, and turns at `WATCH`](idle-writes.md)
- [The busiest queues](queue-figures.md)
- [Eviction](eviction.md)
- [A cached key is registered after its reply, and notifications are messages](tracking.md)
- [Fields that expire](field-expiry.md)
- [Ending lives on time](ending-on-time.md)
- [Places, sketches, dumps and the version](newer-commands.md)
- [Libraries that every shard holds alike](functions.md)
- [Serving reads for less](serving-reads.md)
- [A machine that its nodes fill](crowded-machine.md)
- [This version on 16 machines](sixteen-machines.md)
- [Subscribers and tools go on without a shard that is down](dead-shards.md)
- [Packed collections](packed-collections.md)
- [What a first operator ran into](a-first-operator.md)
- [How a process changes between spare and holder](a-node-without-a-seat.md)
- [One command changes every node](applying-a-file.md)
- [Each shard archives itself](archive.md)
- [How a host knows that a folder is the share](archive-identity.md)
- [A restore goes by a plan](restore-plan.md)
- [A copy is told from its original by its machines](copies-are-told-by-their-machines.md)
- [Cheaper seeds](cheaper-seeds.md)
- [A `WB.ONCE` id belongs to its key's slot](ids-belong-to-slots.md)
- [Who decides that a spare takes a seat](spares.md)
- [Shards that serve speak for one that is silent](speaking-for-a-shard.md)
- [Why a fleet's reads waited, and its plain address collapsed](slow-regions.md)
- [Where the time goes on 240 machines](where-the-time-goes.md)
- [Where the time goes on one machine](where-the-time-goes-on-one-machine.md)
- [The job at full size](the-job-at-full-size.md)
- [Past the target](past-the-target.md), and [the whole job past its peak](past-the-peak.md)
- [What a job costs the queue's thread](cheaper-jobs.md)
- [What a commit waits for on busy machines](slices.md)
- [Pushes and pops keep in step](credit.md)
- [Reads at sixty shards](reads-at-sixty-shards.md)
- [A slow commit is not always a queue](slow-commits.md)
- [Results of builds before release 0.3](results-before-0.3.md)
- [Routine work while one shard is down](one-shard-down.md)
- [A node that is only a gateway](gateway-nodes.md)
- [What a node sends to every other must not follow its load](starting-a-large-cluster.md)
- [Waiting at held keys](waiting-at-held-keys.md)
- [Waiting workers whose node is gone](absent-workers.md)
- [Workers that wait on the same many queues](crowds.md)
- [A manual and a reference](manual.md)
