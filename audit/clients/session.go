package clients

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"waybill/audit/cluster"
	"waybill/audit/record"
)

// patience is the timeout that the documents recommend, with room for a blocking pop.
const patience = 7 * time.Second

// style is a way of connecting.
type style int

const (
	steady          style = iota // one connection, until it breaks
	roaming                      // a new connection to any node, every few commands
	pooled                       // three connections to one node
	hopping                      // a node in any region for each command, over connections that it keeps
	readOnly                     // a READONLY connection, which starts with no past
	holding                      // one connection under WB.HOLD
	strict                       // the same, with strict pipelines
	streaming                    // sends its pipelines a little at a time
	strictStreaming              // the same, with strict pipelines
	dripping                     // sends one command at a time, without waiting
	routed                       // a cluster client, in any region for each pipeline
	unrouted                     // as hopping, but on the cluster addresses
	impatient                    // hangs up in the middle of commands
)

// session is one application thread, which waits for each pipeline before it sends the next.
type session struct {
	*Load
	id      int
	style   style
	random  *rand.Rand
	open    []*connection
	current *connection
	recent  []string // chain keys that it used lately
}

func (s *session) chance(percent int) bool { return s.random.IntN(100) < percent }

func (s *session) rest(most time.Duration) { time.Sleep(time.Duration(s.random.Int64N(int64(most)))) }

func (s *session) anyNode() cluster.Node { return s.nodes[s.random.IntN(len(s.nodes))] }

func (s *session) hangUp() {
	for _, c := range s.open {
		c.close()
	}
	s.open, s.current = nil, nil
}

// dial opens all the connections of the session's style, or none.
func (s *session) dial() {
	count, mode := 1, record.Plain
	switch s.style {
	case pooled:
		count = 3
	case readOnly:
		mode, s.id = record.ReadOnly, s.next()
	case holding:
		mode = record.Held
	case strict:
		mode = record.Strict
	case streaming:
		mode = record.Trickled
	case strictStreaming:
		mode = record.StrictTrickled
	case dripping:
		mode = record.Dripped
	}
	node := s.anyNode()
	for range count {
		if !s.add(node, mode) {
			return
		}
	}
}

// add opens one more connection and makes it the current one, or else closes them all.
func (s *session) add(node cluster.Node, mode record.Mode) bool {
	c := connect(s.recorder, node, fmt.Sprint("audit-", s.next()), mode, 2+s.random.IntN(2))
	if c == nil {
		s.hangUp()
		return false
	}
	s.open, s.current = append(s.open, c), c
	return true
}

func (s *session) hop() bool {
	node := s.anyNode()
	index := slices.IndexFunc(s.open, func(c *connection) bool { return c.node.Name == node.Name })
	if index < 0 {
		if s.style == unrouted {
			return s.add(node, record.Unrouted)
		}
		return s.add(node, record.Plain)
	}
	s.current = s.open[index]
	return true
}

// choose picks the connection for the next pipeline, and says whether there is one.
func (s *session) choose() bool {
	if s.style == roaming && s.chance(30) || s.random.IntN(1000) == 0 {
		s.hangUp()
	}
	if s.style == hopping || s.style == unrouted {
		return s.hop()
	}
	if s.current == nil {
		s.dial()
		return s.current != nil
	}
	s.current = s.open[s.random.IntN(len(s.open))]
	return true
}

// send runs a pipeline wherever the session's style leads, and returns its last op.
func (s *session) send(ops ...*record.Op) *record.Op {
	if s.style == routed {
		return s.sendRouted(ops)
	}
	for !s.choose() {
		if s.abandoned.Load() {
			return &record.Op{Error: record.Broken + "never sent"}
		}
		s.rest(50 * time.Millisecond)
	}
	return s.sendHere(ops...)
}

// sendHere runs a pipeline on the current connection.
func (s *session) sendHere(ops ...*record.Op) *record.Op {
	c, limit := s.current, patience
	if c.mode.Holds() {
		limit += record.HoldLimit
	} else if s.style == impatient && s.chance(50) {
		limit = time.Duration(1+s.random.IntN(300)) * time.Millisecond
	}
	batch, call := s.next(), s.recorder.Now()
	c.exchange(limit, ops...)
	returned := s.recorder.Now()
	for _, op := range ops {
		op.Session, op.Batch, op.Node, op.Mode = s.id, batch, c.node.Name, c.mode
		op.Opened, op.Call, op.Return = c.opened, call, returned
	}
	s.recorder.Add(ops)
	last := ops[len(ops)-1]
	if c.broken {
		s.hangUp()
	} else if last.Error != "" {
		s.rest(60 * time.Millisecond)
	}
	return last
}

// once marks a write for WB.ONCE, with an id in the key's slot or in any other.
func (s *session) once(op *record.Op) *record.Op {
	op.Once = s.token()
	if s.chance(50) {
		op.Once = "{" + record.Tag(op.Key()) + "}" + op.Once
	}
	return op
}

// insist repeats a WB.ONCE that was sent until it is answered, and sometimes once more.
func (s *session) insist(op *record.Op) *record.Op {
	again := s.chance(15)
	// The deadline is well within the five minutes for which an id is remembered.
	deadline := time.Now().Add(2 * time.Minute)
	for (op.Error != "" || again) && op.Outcome() != record.Unexpected && time.Now().Before(deadline) && !s.abandoned.Load() {
		again = false
		if s.chance(60) {
			s.hangUp()
		}
		op = s.send(&record.Op{Args: op.Args, Once: op.Once})
	}
	return op
}
