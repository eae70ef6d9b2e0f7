package main

// Faults in which machines die for good, are replaced, and come back, with the worst luck that the promises allow.

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

func (n Nemesis) restart(kind string, length Time, nodes ...string) {
	n.during(Fault{Kind: kind, Detail: fmt.Sprint(nodes), Nodes: nodes, Deaf: true}, length,
		func() { each(nodes, func(node string) { n.order("kill", node) }) }, func() { each(nodes, n.start) })
}

// takeAway kills or pauses a machine until the function that it returns is first called.
func (n Nemesis) takeAway(kind, verb, node string) (bringBack func()) {
	f := Fault{Kind: kind + "-" + verb, Detail: node, Nodes: words(node), Deaf: true, Mild: true, Begin: n.Now()}
	n.order(verb, node)
	f.From = n.Now()
	return sync.OnceFunc(func() {
		f.To = n.Now()
		n.Local("fault", map[string]string{"kill": "start", "pause": "resume"}[verb], node)
		if verb == "pause" { // It may be about to close its connections.
			time.Sleep(sec)
		}
		f.End = n.Now()
		n.Write(line{Fault: &f})
	})
}

// outage records that a shard may lack a majority meanwhile, through faults of which each alone is mild.
func (n Nemesis) outage(detail string, strike func()) {
	n.during(Fault{Kind: "outage", Detail: detail}, 0, strike, func() {})
}

// copyDisk restarts a machine. The function that it returns puts back the disk that it had then.
func (n Nemesis) copyDisk(node string) (putBack func(data string)) {
	old := fmt.Sprint(n.Data(node), ".old-", n.NextId())
	n.withDisk("copy-disk", node, func(data string) { must(0, exec.Command("cp", "-a", data, old).Run()) })
	n.recover()
	return func(data string) { must(0, os.RemoveAll(data)); must(0, os.Rename(old, data)) }
}

// lose keeps a holder away until a spare has its seat. One that was killed may come back with an empty disk.
func lose(verb string) fault {
	return func(n Nemesis) {
		seat := n.seat()
		old := n.holder(seat)
		defer n.takeAway("lose", verb, old)()
		if n.awaitSuccessor(seat, old); verb == "kill" && n.dice.Intn(2) == 0 {
			n.order("wipe", old)
		}
	}
}

// musicalChairs drains two seats of a region, so that the first's holder may get the second. It then gets its disk from before both.
func musicalChairs(n Nemesis) {
	seats, order := nodesOf(pick(n.dice, regions)), n.dice.Perm(shards)
	first := n.holder(seats[order[0]])
	putBack := n.copyDisk(first)
	for _, i := range order[:2] {
		n.drain(seats[i])
		n.recover()
		time.Sleep(2 * sec)
	}
	n.withDisk("old-disk", first, putBack)
}

// wipeRegion empties every disk of a region whose seats have changed hands, so that none of its machines knows what it is.
func wipeRegion(n Nemesis) {
	seat := n.seat()
	n.drain(seat)
	n.recover()
	region := regionOf(seat)
	n.during(Fault{Kind: "wipe-region", Detail: region, Nodes: n.machinesOf(region), Deaf: true, Mild: true}, sec,
		func() { n.order("kill", region); n.order("wipe", region) }, func() { n.start(region); n.recover() })
}

// storms outlast `replace_after`, and must replace nobody.
var storms = []fault{
	func(n Nemesis) { n.cutRegion(pick(n.dice, regions), 3*replaceAfter); time.Sleep(2 * replaceAfter) },
	func(n Nemesis) { n.restart("kill-rack", 3*replaceAfter, nodesOf(pick(n.dice, regions))[:2]...) },
	func(n Nemesis) {
		region, nodes := n.target("region")
		n.during(Fault{Kind: "pause-region", Detail: region, Nodes: nodes, Deaf: true, Mild: true}, 3*replaceAfter,
			func() { n.order("pause", region) }, func() { n.order("resume", region) })
		time.Sleep(2 * replaceAfter)
	},
}

// handover is a seat that is changing hands.
type handover struct {
	Nemesis
	seat, old, spare, peer string
	bringBack              func()            // The old holder
	putBack                func(data string) // The peer's disk from before
}

// moments are what a spare logs as it has its copy, is appointed, bids for the lane, and has started.
var moments = words("copied the shard", `event="seated"`, `event="starting"`, `event="started"`)

// ambushes each take a holder away, and deal one blow between its successor's copy and its settling.
func ambushes(blows ...func(handover)) (faults []fault) {
	for _, blow := range blows {
		faults = append(faults, func(n Nemesis) {
			seats, order := seatsOf(n.dice.Intn(shards)), n.dice.Perm(len(regions))
			h := handover{Nemesis: n, seat: seats[order[0]], old: n.holder(seats[order[0]]), peer: n.holder(seats[order[1]])}
			h.putBack = n.copyDisk(h.peer)
			h.bringBack = n.takeAway("away", pick(n.dice, words("kill", "pause", "pause")), h.old)
			defer h.bringBack()
			moment := pick(n.dice, moments)
			h.spare = n.firstToLog(moment, n.machinesOf(regionOf(h.seat)))
			if n.Saw("replaced", h.spare != "", "no spare has logged %s for %s", moment, h.seat); h.spare != "" {
				time.Sleep(between(n.dice, 0, 400*ms))
				n.outage(fmt.Sprint(h.spare, " takes ", h.seat, ", after ", moment), func() { blow(h); h.bringBack(); n.recover() })
			}
		})
	}
	return faults
}

// firstToLog waits for a minute at most until one of the nodes logs these words.
func (n Nemesis) firstToLog(moment string, nodes []string) string {
	logs := map[string]*os.File{}
	for _, node := range nodes {
		logs[node] = must(os.Open(n.Log(node)))
		defer logs[node].Close()
		must(logs[node].Seek(0, io.SeekEnd))
	}
	for end := n.Now() + 60*sec; n.Now() < end; time.Sleep(5 * ms) {
		for node, log := range logs {
			if bytes.Contains(must(io.ReadAll(log)), []byte(moment)) {
				return node
			}
		}
	}
	return ""
}

func spareDies(h handover)   { h.loseSpare("kill") }
func sparePauses(h handover) { h.loseSpare("pause") }

func (h handover) loseSpare(verb string) {
	defer h.takeAway("lose", verb, h.spare)()
	h.awaitSuccessor(h.seat, h.old, h.spare)
}

func spareLosesDisk(h handover) {
	h.withDisk("wipe", h.spare, func(string) { h.order("wipe", h.spare); h.bringBack() })
}
func peerLosesDisk(h handover) {
	h.withDisk("wipe", h.peer, func(string) { h.order("wipe", h.peer); h.bringBack() })
}
func peerGetsOldDisk(h handover) {
	defer h.takeAway("away", "pause", h.spare)()
	h.withDisk("old-disk", h.peer, h.putBack)
	oldReturns(h)
}

func peerRestarts(h handover) { h.restart("kill-node", h.length(), h.peer); time.Sleep(h.length()) }
func oldReturns(h handover)   { h.bringBack(); time.Sleep(3 * sec) }

func oldReturnsAlone(h handover) {
	defer h.takeAway("away", "pause", h.spare)()
	oldReturns(h)
}

// oldReturnsInCut has both machines run while their region reaches only two of the others.
func oldReturnsInCut(h handover) {
	cut := words("cut", regionOf(h.seat), regionOf(h.peer))
	h.during(Fault{Kind: "cut-link", Detail: fmt.Sprint(cut)}, h.length(), func() { h.order(cut...); oldReturns(h) }, func() { h.order("heal") })
}

func allRestart(h handover) { down("kill", "all")(h.Nemesis) }

// ghosts has three machines of one shard replaced in turn. They then run again, with the fourth on its disk from before or on none,
// while their successors are down. Every other machine that could tell them is paused at first.
func ghosts(verb string) fault {
	return func(n Nemesis) {
		seats := seatsOf(n.dice.Intn(shards))
		n.dice.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
		fourth := n.holder(seats[3])
		putBack, formers, successors := n.copyDisk(fourth), words(fourth), words()
		var returns []func()
		for _, seat := range seats[:3] {
			old := n.holder(seat)
			returns = append(returns, n.takeAway("lose", verb, old))
			n.awaitSuccessor(seat, old)
			formers, successors = append(formers, old), append(successors, n.holder(seat))
		}
		others := slices.DeleteFunc(n.Nodes(), func(node string) bool { return slices.Contains(formers, node) || slices.Contains(successors, node) })
		signal := func(signal syscall.Signal) { each(others, func(node string) { n.Signal(node, signal) }) }
		n.during(Fault{Kind: "kill-successors", Detail: fmt.Sprint(successors), Nodes: slices.Concat(successors, formers), Deaf: true}, 5*sec, func() {
			each(successors, func(node string) { n.order("kill", node) })
			n.during(Fault{Kind: "pause-others", Nodes: others, Deaf: true}, 5*sec, func() {
				signal(syscall.SIGSTOP)
				n.withDisk("old-disk", fourth, pick(n.dice, []func(string){putBack, func(string) { n.order("wipe", fourth) }}))
				each(returns, func(bringBack func()) { bringBack() })
			}, func() { signal(syscall.SIGCONT) })
		}, func() { n.start("all"); n.recover() })
	}
}

// twoGone loses two machines of a shard with their disks, and mends it as docs/recovery.md says. They are then installed afresh.
func twoGone(n Nemesis) {
	seats, order := seatsOf(n.dice.Intn(shards)), n.dice.Perm(len(regions))
	gone := words(n.holder(seats[order[0]]), n.holder(seats[order[1]]))
	n.outage(fmt.Sprint(gone), func() {
		for _, node := range gone {
			defer n.takeAway("lose", "kill", node)()
			if n.order("wipe", node); slices.Contains(n.settings, `tuning.commit = "nearest"`) { // That rule does not survive two at once.
				time.Sleep(1500 * ms)
			}
		}
		n.operate("replace", gone[0], "--accept-risk")
		each(order[:2], func(i int) { n.awaitSuccessor(seats[i], gone...) })
	})
}
