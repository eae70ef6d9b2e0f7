package cluster

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"waybill/audit/record"
)

// Nemesis strikes from four independent strands, so faults overlap: one breaks the network, one
// breaks nodes at random, one lies in wait for a seal, a checkpoint or a catch-up, and one sets
// wall clocks wrong.
type Nemesis struct {
	cluster  *Cluster
	recorder *record.Recorder
	journal  io.Writer

	mutex     sync.Mutex
	claimed   map[string]bool // nodes that some strand is working on
	lostDisks map[int]string  // by shard: the node that has not yet caught up
}

type strand struct {
	*Nemesis
	ctx    context.Context
	random *rand.Rand
}

type faults map[string]func(*strand)

var strands = []faults{networkFaults, nodeFaults, ambushes, clockFaults}

// FaultNames lists the faults under which the promises must hold.
func FaultNames() (names []string) {
	for _, table := range strands {
		names = append(names, slices.Sorted(maps.Keys(table))...)
	}
	return slices.DeleteFunc(names, IsFatal)
}

// IsFatal says whether the fault goes beyond the promises, and so must make the audit fail.
func IsFatal(name string) bool { return name == RollBack || name == WrongClocks }

// Strike runs the named faults until ctx ends, and returns once all are mended.
func Strike(ctx context.Context, c *Cluster, recorder *record.Recorder, seed uint64, names []string, journal io.Writer) {
	nemesis := &Nemesis{cluster: c, recorder: recorder, journal: journal,
		claimed: map[string]bool{}, lostDisks: map[int]string{}}
	var group sync.WaitGroup
	for index, table := range strands {
		deck := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return table[name] == nil })
		s := &strand{nemesis, ctx, rand.New(rand.NewPCG(seed, uint64(index)))}
		group.Go(func() {
			// Dealing from a shuffled deck gets every fault tried in a short run.
			for len(deck) > 0 && ctx.Err() == nil {
				s.random.Shuffle(len(deck), func(a, b int) { deck[a], deck[b] = deck[b], deck[a] })
				for _, name := range deck {
					if s.wait(time.Second, 7*time.Second); ctx.Err() == nil {
						table[name](s)
					}
				}
			}
		})
	}
	group.Wait()
}

func (s *strand) wait(least, most time.Duration) {
	select {
	case <-s.ctx.Done():
	case <-time.After(least + time.Duration(s.random.Int64N(int64(most-least)))):
	}
}

// outage lasts about as long as a suspicion, a write's time limit, or the ledger's.
func (s *strand) outage() {
	limits := []time.Duration{50 * time.Millisecond, 600 * time.Millisecond, 3 * time.Second, 7 * time.Second}
	which := s.random.IntN(len(limits) - 1)
	s.wait(limits[which], limits[which+1])
}

func (s *strand) do(args ...string) {
	if err := s.cluster.fault(args...); err != nil {
		s.recorder.Trouble("%v", err)
	}
}

// inflict records a fault around its three steps.
func (s *strand) inflict(fault record.Fault, strike, meanwhile, mend func()) {
	fault.Began = s.recorder.Now()
	strike()
	fault.From = s.recorder.Now()
	meanwhile()
	fault.Until = s.recorder.Now()
	mend()
	fault.Ended = s.recorder.Now()
	s.recorder.AddFault(fault)
	fmt.Fprintf(s.journal, "%8.3f to %8.3f  %s %s\n", fault.Began.Seconds(), fault.Ended.Seconds(),
		fault.Kind, strings.Join(fault.Down, " "))
}

// withNodes runs work on those of the nodes that no other strand has, if any.
func (s *strand) withNodes(nodes []string, work func(nodes []string)) {
	s.mutex.Lock()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return s.claimed[node] })
	for _, node := range nodes {
		s.claimed[node] = true
	}
	s.mutex.Unlock()
	for _, node := range nodes {
		if s.cluster.pid(node) == 0 {
			s.recorder.Trouble("%s died by itself", node)
			s.do("start", node)
		}
	}
	if len(nodes) > 0 {
		work(nodes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range nodes {
		delete(s.claimed, node)
	}
}

// each gives all the nodes one `waybill local fault` command at once.
func (s *strand) each(verb string, nodes []string) func() {
	return func() {
		var group sync.WaitGroup
		for _, node := range nodes {
			group.Go(func() { s.do(verb, node) })
		}
		group.Wait()
	}
}

func (s *strand) shuffledRegions() []string {
	regions := slices.Clone(Regions)
	s.random.Shuffle(len(regions), func(a, b int) { regions[a], regions[b] = regions[b], regions[a] })
	return regions
}

// anyReplicas returns a random shard, and its nodes in a random order.
func (s *strand) anyReplicas() (shard int, nodes []string) {
	shard = s.random.IntN(s.cluster.Shards)
	for _, region := range s.shuffledRegions() {
		nodes = append(nodes, fmt.Sprint(region, "-", shard))
	}
	return shard, nodes
}

func (s *strand) nodesOf(regions ...string) (nodes []string) {
	for _, node := range s.cluster.Nodes {
		if slices.Contains(regions, node.Region) {
			nodes = append(nodes, node.Name)
		}
	}
	return nodes
}
