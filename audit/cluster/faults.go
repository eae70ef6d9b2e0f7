package cluster

import (
	"fmt"
	"syscall"
	"time"

	"waybill/audit/record"
)

// One strand has all of these, because `heal` ends every cut.
var networkFaults = faults{
	"cut-region": func(s *strand) { s.isolate(s.outage) },
	"long-cut":   func(s *strand) { s.isolate(func() { s.wait(6*time.Second, 12*time.Second) }) },
	"cut-link": func(s *strand) {
		r := s.shuffledRegions()
		s.cut(s.outage, [2]string{r[0], r[1]})
	},
	// What is left is a line of four, in which only the middle two reach a majority directly.
	"line": func(s *strand) {
		r := s.shuffledRegions()
		s.cut(s.outage, [2]string{r[0], r[2]}, [2]string{r[0], r[3]}, [2]string{r[1], r[3]})
	},
	"split": func(s *strand) {
		r := s.shuffledRegions()
		s.cut(s.outage, [2]string{r[0], r[2]}, [2]string{r[0], r[3]}, [2]string{r[1], r[2]}, [2]string{r[1], r[3]})
	},
	// The cut moves on before the last region has rejoined.
	"flap": func(s *strand) {
		for range 5 {
			s.isolate(func() { s.wait(150*time.Millisecond, 900*time.Millisecond) })
			s.wait(0, 400*time.Millisecond)
		}
	},
	"one-way": func(s *strand) { s.network("cut", "--one-way", s.shuffledRegions()[0]) },
	"lag": func(s *strand) {
		s.network("slow", s.shuffledRegions()[0], "--delay", fmt.Sprint(100+s.random.IntN(900)), "--jitter", "100")
	},
	"loss": func(s *strand) { s.network("slow", s.shuffledRegions()[0], "--loss", "5") },
}

var nodeFaults = faults{
	"kill":           func(s *strand) { s.down("kill", "start", s.replicas(1)) },
	"kill-two":       func(s *strand) { s.down("kill", "start", s.replicas(2)) },
	"kill-region":    func(s *strand) { s.down("kill", "start", s.nodesOf(s.shuffledRegions()[0])) },
	"kill-all":       func(s *strand) { s.down("kill", "start", s.nodesOf(Regions...)) },
	"pause":          func(s *strand) { s.down("pause", "resume", s.replicas(1)) },
	"pause-two":      func(s *strand) { s.down("pause", "resume", s.replicas(2)) },
	"kill-relays":    func(s *strand) { s.down("kill", "start", s.neighbours()) },
	"pause-relays":   func(s *strand) { s.down("pause", "resume", s.neighbours()) },
	"stutter-relays": (*strand).stutter,
	"pause-region":   func(s *strand) { s.down("pause", "resume", s.nodesOf(s.shuffledRegions()[0])) },
	"stop":           func(s *strand) { s.down("stop", "start", s.replicas(1)) },
	"stop-region":    func(s *strand) { s.down("stop", "start", s.nodesOf(s.shuffledRegions()[0])) },
	"wipe":           func(s *strand) { s.loseDisk("wipe") },
	"old-disk":       func(s *strand) { s.loseDisk("old-disk") },
	"corrupt":        func(s *strand) { s.loseDisk("corrupt") },
	RollBack:         (*strand).rollBack,
}

func (s *strand) replicas(count int) []string {
	_, nodes := s.anyReplicas()
	return nodes[:count]
}

// neighbours are a third of some region's nodes.
func (s *strand) neighbours() []string {
	nodes := s.nodesOf(s.shuffledRegions()[0])
	s.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes[:(len(nodes)+2)/3]
}

// stutter pauses some neighbours for about as long as a gateway waits before it tries another replica,
// so that what they held arrives just before or after its second copy.
func (s *strand) stutter() {
	s.withNodes(s.neighbours(), func(nodes []string) {
		signal := func(signal syscall.Signal) {
			for _, node := range nodes {
				if pid := s.cluster.pid(node); pid != 0 {
					s.check(syscall.Kill(pid, signal))
				}
			}
		}
		stall := func() {
			for range 12 {
				signal(syscall.SIGSTOP)
				s.wait(10*time.Millisecond, 300*time.Millisecond)
				signal(syscall.SIGCONT)
				s.wait(50*time.Millisecond, 400*time.Millisecond)
			}
		}
		// They are not Down, since they run for some of the time.
		s.inflict(record.Fault{Kind: fmt.Sprint("stutter ", nodes)}, func() {}, stall, func() {})
	})
}

func (s *strand) down(strike, mend string, nodes []string) {
	s.withNodes(nodes, func(nodes []string) {
		s.inflict(record.Fault{Kind: strike, Down: nodes}, s.each(strike, nodes), s.outage, s.each(mend, nodes))
	})
}

func (s *strand) heal() { s.do("heal") }

func (s *strand) isolate(meanwhile func()) {
	r := s.shuffledRegions()
	fault := record.Fault{Kind: "cut " + r[0], Cut: [][2]string{{r[0], r[1]}, {r[0], r[2]}, {r[0], r[3]}}}
	s.inflict(fault, func() { s.do("cut", r[0]) }, meanwhile, s.heal)
}

func (s *strand) cut(meanwhile func(), links ...[2]string) {
	strike := func() {
		for _, link := range links {
			s.do("cut", link[0], link[1])
		}
	}
	s.inflict(record.Fault{Kind: fmt.Sprint("cut ", links), Cut: links}, strike, meanwhile, s.heal)
}

func (s *strand) network(args ...string) {
	s.inflict(record.Fault{Kind: fmt.Sprint(args)}, func() { s.do(args...) }, s.outage, s.heal)
}
