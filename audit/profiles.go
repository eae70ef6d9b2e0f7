package main

import (
	"slices"
	"time"
)

// A workload starts clients. Its file also has the check of what they record.
type workload func(r *Run)

// A Profile's faults strike in turn, beginning at the seed, with a whole cluster between them.
type Profile struct {
	name      string
	seconds   int // Zero means until each fault has struck once
	faults    []fault
	workloads []workload
	settings  []string
	database  string
	spares    int // In each region
	shim      bool
	isSecured bool // By TLS and a login
}

var mannerly = []workload{queue(240), rudeQueue, members, counters, registers, chains, transactions, once, pipelines, held, scheduler, expiry, pubsub, scans, waiters, cache(20 * ms)}

var everything = append([]workload{runaways}, mannerly...)

var (
	across      = []workload{crossings, trios("trio:"), tokens, fleeting}
	conditional = []workload{resends, idleWrites, swaps, fields, functions, trios(cachePrefix)}
	seated      = []workload{surveys, queue(160), rudeQueue, counters, registers, once, leases, pubsub, appenders}
	listeners   = []workload{tracking, notifications}
)

func plus(more ...workload) []workload { return append(more, everything...) }

var (
	anyProcess = oneOf(down("kill", "node"), down("kill", "region"), down("stop", "node"), pause("node"), pause("region"))
	anyLink    = oneOf(cutRegion, cutLink, mute, deafen, twoAgainstTwo, slow)
	anyDisk    = oneOf(wipe, oldDisk, corrupt)
	anyJump    = oneOf(jump("both", "node"), jump("mono", "node"), jump("both", "region"), jump("mono", "region"))

	ordinaryFaults = []fault{down("kill", "node"), cutRegion, down("kill", "region"), twoAgainstTwo, pause("region"), down("kill", "all"), pause("node"), slow, shardOut}
	faultsOfMoves  = []fault{down("kill", "region"), anyLink, anyDisk, pause("node"), down("kill", "all"), shardOut}

	// With these, a short run makes checkpoints, and a replica that was away must copy a peer's state.
	smallDisks = []string{`storage.log_size = "64 MiB"`, `tuning.retain_for_peers = "1 MiB"`}
)

func calm(Nemesis) { time.Sleep(sec) }

// rested leaves time after a fault, in which service must be back.
func rested(strike fault) fault { return func(n Nemesis) { strike(n); time.Sleep(5 * sec) } }

var profiles = []Profile{
	{name: "hot", seconds: 10, workloads: []workload{queue(5000)}, faults: []fault{calm}},
	{name: "cache", seconds: 24, workloads: []workload{cache(2 * ms)}, faults: []fault{calm}},
	{name: "shared", workloads: []workload{queue(120), rudeQueue, scheduler, cache(5 * ms)},
		faults: []fault{rested(cutRegion), rested(twoAgainstTwo), rested(pause("region")), rested(down("kill", "region")), rested(pause("all")), rested(shardOut)}},
	{name: "polite", seconds: 45, workloads: mannerly, faults: []fault{down("stop", "node")}},
	{name: "crashes", workloads: everything,
		faults: []fault{down("kill", "node"), down("kill", "region"), down("kill", "all"), down("stop", "node"), pause("node"), pause("region"), pause("all")}},
	{name: "links", workloads: everything, faults: []fault{cutRegion, slow, mute, twoAgainstTwo, cutLink, slow, deafen}},
	{name: "halves", seconds: 70, workloads: []workload{queue(240), counters, registers, pipelines}, faults: []fault{twoAgainstTwo}},
	{name: "disks", workloads: plus(ballast), settings: smallDisks, faults: []fault{wipe, oldDisk, corrupt, together(anyDisk, anyLink)}},
	{name: "double", workloads: everything,
		faults: []fault{together(anyProcess, anyLink), together(down("kill", "node"), down("kill", "region")), together(anyLink, down("kill", "all")), shardOut}},
	{name: "moves", workloads: append(plus(mover, ballast), clusterScans), settings: smallDisks, faults: []fault{anyProcess, anyLink, down("kill", "all"), anyDisk, shardOut}},
	{name: "workers", workloads: []workload{leases, groups, queue(240), rudeQueue},
		faults: []fault{down("kill", "node"), cutRegion, down("kill", "region"), twoAgainstTwo, pause("region"), down("kill", "all"), down("stop", "node"), slow, shardOut}},
	{name: "workers-moved", workloads: []workload{leases, groups, queue(120), mover, ballast}, settings: smallDisks,
		faults: []fault{down("kill", "region"), anyLink, anyDisk, pause("node"), together(anyLink, down("kill", "all")), shardOut}},
	{name: "crossings", workloads: across, faults: ordinaryFaults},
	{name: "crossings-moved", workloads: append([]workload{mover}, across...), settings: smallDisks, faults: faultsOfMoves},
	{name: "crossings-clocks", workloads: across, shim: true, faults: []fault{jump("both", "node"), freeze("node"), stepWall("region"), jump("mono", "node"), stall("gateway"), stall("replica"), coldStart}},
	{name: "bookings", workloads: []workload{leasesAcross}, faults: ordinaryFaults},
	{name: "bookings-moved", workloads: []workload{leasesAcross, mover}, settings: smallDisks, faults: faultsOfMoves},
	{name: "conditions", workloads: conditional, settings: words(uniquePushes, cacheKeys), faults: ordinaryFaults},
	{name: "conditions-moved", workloads: append([]workload{mover}, conditional...), settings: words(uniquePushes, cacheKeys), faults: faultsOfMoves},
	{name: "listeners", workloads: listeners, faults: []fault{rested(down("kill", "node")), rested(cutRegion), rested(pause("node")), rested(anyLink), rested(shardOut)}},
	{name: "listeners-moved", workloads: append([]workload{mover}, listeners...), faults: []fault{rested(anyProcess), rested(anyLink), rested(anyDisk)}},
	{name: "eviction", workloads: []workload{eviction, queue(60), registers, mover}, settings: words(`limits.max_memory = "16 MiB"`, cacheKeys),
		faults: []fault{rested(anyProcess), rested(cutRegion), rested(down("kill", "all")), rested(wipe)}},
	{name: "unheard", seconds: 30, workloads: []workload{pubsub, popsBeside}, faults: []fault{func(n Nemesis) { lastShardOut(n); time.Sleep(8 * sec) }}},
	{name: "turns", seconds: 30, workloads: []workload{turns, popsBeside}, faults: []fault{calm}},
	{name: "bunches", workloads: []workload{counters, bunches, mover}, faults: []fault{cutRegion, pause("region"), anyLink, down("kill", "region")}},
	{name: "resize", workloads: plus(waitingLine), faults: []fault{func(n Nemesis) { resize(shards + 1)(n); resize(shards)(n) }}},
	{name: "database", workloads: everything, database: "3", faults: []fault{anyProcess, anyLink}},
	{name: "aside", workloads: []workload{bystanders}, faults: []fault{lastShardOut}},
	{name: "aside-restarted", workloads: []workload{bystanders}, faults: []fault{restartBesideOutage}},
	{name: "contended", seconds: 25, workloads: []workload{contenders, idsBySlot}, faults: []fault{calm}},
	{name: "contended-moved", workloads: []workload{contenders, idsBySlot, mover}, faults: []fault{anyProcess, anyLink, down("kill", "all"), shardOut}},
	{name: "spares", workloads: seated, spares: 2, settings: quickSpares,
		faults: []fault{lose("kill"), anyProcess, lose("pause"), anyLink, together(lose("kill"), anyLink), anyDisk, lose("kill"), down("kill", "all"), musicalChairs, shardOut, wipeRegion}},
	{name: "storms", workloads: seated, spares: 2, settings: quickSpares, faults: storms},
	{name: "ambushed-spares", workloads: seated, spares: 2, settings: quickSpares, faults: ambushes(spareDies, sparePauses, spareLosesDisk, oldReturns, oldReturnsAlone)},
	{name: "ambushed-peers", workloads: seated, spares: 2, settings: quickSpares, faults: ambushes(peerRestarts, peerLosesDisk, peerGetsOldDisk, oldReturnsInCut, allRestart)},
	{name: "ghosts", workloads: seated, spares: 2, settings: quickSpares, faults: []fault{ghosts("pause"), ghosts("kill"), twoGone}},
	{name: "operator", workloads: append([]workload{editors}, seated...), spares: 2, settings: edited, faults: []fault{drain, restartAll, replaceNow, drain}},
	{name: "operator-moved", workloads: append([]workload{editors, mover}, seated...), spares: 2, settings: edited,
		faults: []fault{together(drain, drain, drain), together(restartRegion, drain), together(drain, anyLink), together(drain, down("kill", "all")), together(replaceNow, restartRegion), wipeRegion}},
	{name: "joined", workloads: []workload{surveys, queue(120), counters, newcomers}, isSecured: true, settings: quickSpares, faults: []fault{join}},
	{name: "archive", workloads: []workload{restores, mover}, settings: archived,
		faults: []fault{rested(down("kill", "region")), rested(anyLink), rested(down("kill", "all")), rested(anyDisk), rested(writersDie), rested(storeAway), rested(shardOut), rested(pause("region"))}},
	{name: "archive-spares", workloads: []workload{surveys, restores}, spares: 2, settings: slices.Concat(archived, quickSpares), faults: []fault{rested(drain), rested(ghosts("pause")), rested(lose("kill"))}},
	{name: "heal", seconds: 26, workloads: []workload{queue(240), counters, buffered}, faults: []fault{longCut}},
	{name: "full", workloads: plus(refusedSteps, filler), settings: []string{`limits.max_memory = "16 MiB"`}, faults: []fault{anyProcess, cutRegion}},
	{name: "stalls", workloads: everything, shim: true, faults: []fault{stallAndKill, stall("gateway"), hungDisks, stall("quic"), stall("replica")}},
	{name: "clocks", workloads: everything, shim: true,
		faults: []fault{jump("both", "node"), stepWall("node"), anyJump, stepWall("all"), anyJump, stepWall("region"), coldStart}},
	{name: "nudges", seconds: 50, workloads: []workload{counters, registers}, shim: true, faults: []fault{rested(jumpBy("both", "region", 15*ms)), rested(jumpBy("both", "node", 15*ms))}},
	{name: "frozen", workloads: everything, shim: true, faults: []fault{freeze("node"), freeze("region"), freeze("shard"), freeze("all"), startBesideThawed}},
	{name: "quorum", workloads: []workload{registers}, shim: true, settings: []string{`tuning.reads = "quorum"`},
		faults: []fault{freeze("node"), anyJump, together(freeze("region"), anyLink)}},
	{name: "steps", workloads: []workload{refusedSteps}, faults: []fault{anyProcess, anyLink, down("kill", "all")}},
	{name: "ledger", seconds: 25, workloads: []workload{abandoners}, settings: []string{`limits.max_memory = "16 MiB"`, "clients.return_undelivered = false"}, faults: []fault{down("kill", "node"), cutLink}},
	{name: "tls", workloads: plus(resetters, strangers, trespassers, intruders), isSecured: true, faults: []fault{down("kill", "node"), down("stop", "node"), pause("region"), anyLink}},
	{name: "masters", workloads: []workload{scans, clusterScans}, faults: []fault{outageAndAftermath, anyProcess, anyLink, shardOut}},
	{name: "backups", workloads: []workload{backups, mover}, shim: true,
		faults: []fault{backUpAtWaking, anyProcess, anyLink, backUpAtWaking, anyDisk, anyJump, backUpAtWaking}},
	{name: "subscribers", workloads: []workload{neighbours, pubsub}, settings: []string{`limits.max_memory = "16 MiB"`}, faults: []fault{deafSubscribers, greedySubscribers}},
	{name: "hoarders", workloads: []workload{queue(24)}, faults: []fault{unfinishedCommands, unreadReplies}},
	{name: "churn", workloads: []workload{churn}, settings: smallDisks, faults: []fault{longAbsence, anyLink, down("kill", "all"), starve}},
	{name: "metadata", seconds: 30, workloads: []workload{passersBy}, faults: []fault{anyProcess, anyLink, down("kill", "all"), wipe}},
	{name: "lives", workloads: []workload{lives, expiry}, faults: []fault{starve, anyProcess, slowStart, anyLink, shardOut, together(slow, down("kill", "region"))}},
	{name: "ageing", workloads: []workload{lives, expiry}, shim: true, faults: []fault{jump("both", "node"), freeze("node"), wakeWithoutMajority, anyJump, coldStart}},
	{name: "drips", workloads: []workload{drips, pipelines}, faults: []fault{cutRegion, shardOut, twoAgainstTwo, shardOut}},
	{name: "strict", workloads: []workload{strictUsers}, isSecured: true, faults: []fault{cutRegion, shardOut, twoAgainstTwo, shardOut}},
	{name: "costly", seconds: 15, workloads: []workload{costly}, faults: []fault{calm}},
	{name: "redirects", seconds: 20, workloads: []workload{misdirected}, faults: []fault{calm}},
	{name: "holds", workloads: []workload{held, heldOnce}, shim: true, faults: []fault{jumpInCut(3 * sec), jumpInCut(10 * time.Minute), jumpInCut(2 * time.Hour)}},
	{name: "line", seconds: 60, workloads: []workload{waitingLine, lineMover}, faults: []fault{calm}},
	{name: "twins", workloads: []workload{twins, mover}, faults: []fault{anyProcess, anyLink, down("kill", "all"), anyDisk}},
}
