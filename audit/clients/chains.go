package clients

import (
	"fmt"
	"strconv"
	"time"

	"waybill/audit/record"
)

// Hot slots nearly always have a write in flight, and cold ones seldom: a read takes a different
// path through a replica in each case. Each slot has two keys, for transactions.
const (
	hotSlots     = 8
	coldSlots    = 120
	tokensPerKey = 150
)

// chainPair returns the two keys of some slot.
func (s *session) chainPair(appends int) [2]string {
	slot, slots, count := s.random.IntN(hotSlots), hotSlots, &s.hotAppends
	if s.chance(30) {
		slot, slots, count = hotSlots+s.random.IntN(coldSlots), coldSlots, &s.coldAppends
	}
	generation := count.Add(int64(appends)) / int64(2*slots*tokensPerKey)
	key := fmt.Sprintf("%c{%d}%d", record.Chain, slot, generation)
	return [2]string{key + "a", key + "b"}
}

// chainKey is often one that the session used lately, where going backward would show.
func (s *session) chainKey(appends int) string {
	if len(s.recent) > 0 && s.chance(40-25*appends) {
		return s.recent[s.random.IntN(len(s.recent))]
	}
	key := s.chainPair(appends)[s.random.IntN(2)]
	s.recent = append(s.recent[max(0, len(s.recent)-3):], key)
	return key
}

func (s *session) anyAppend() *record.Op { return command("APPEND", s.chainKey(1), s.token()) }

func (s *session) anyRead() *record.Op {
	switch s.random.IntN(5) {
	case 0:
		return command("GET", s.chainKey(0))
	case 1:
		if s.style != routed { // A cluster client refuses an MGET across slots, or splits it.
			return command("MGET", s.chainKey(0), s.chainKey(0), s.chainKey(0), s.chainKey(0))
		}
	}
	return command("STRLEN", s.chainKey(0))
}

func (s *session) transaction(keys [2]string) *record.Op {
	return &record.Op{Args: []string{"EXEC"}, Queued: [][]string{
		{"APPEND", keys[0], s.token()}, {"STRLEN", keys[1]}, {"APPEND", keys[1], s.token()},
	}}
}

func (s *session) read() {
	ops := []*record.Op{s.anyRead()}
	for s.chance(50) {
		ops = append(ops, s.anyRead())
	}
	s.send(ops...)
	s.rest(30 * time.Millisecond)
}

// readBack appends to a key and at once reads it, one command at a time.
func (s *session) readBack() {
	write := s.anyAppend()
	s.send(write)
	for range 3 {
		s.send(command("STRLEN", write.Key()))
	}
}

func (s *session) hotKey(slot int) string {
	return fmt.Sprintf("%c{%d}%da", record.Chain, slot, s.hotAppends.Load()/(2*hotSlots*tokensPerKey))
}

// readHotKeys sends a long pipeline of reads, across shards, of keys that are written all the time.
// Their answers make each other stale, and many connections ask for the same ones.
func (s *session) readHotKeys() {
	key := func() string { return s.hotKey(s.random.IntN(hotSlots)) }
	ops := make([]*record.Op, 2+s.random.IntN(20))
	for index := range ops {
		if ops[index] = command("STRLEN", key()); s.chance(10) {
			ops[index] = command("MGET", key(), key(), key())
		}
	}
	s.send(ops...)
	s.rest(100 * time.Millisecond)
}

func (s *session) mix() {
	switch s.random.IntN(8) {
	case 0, 1:
		s.send(s.anyAppend())
	case 2, 3:
		s.read()
	case 4:
		s.insist(s.send(s.once(s.anyAppend())))
	case 5:
		s.compareAndAppend()
	default:
		s.pipelineAcrossShards()
	}
}

func (s *session) pipelineAcrossShards() {
	reads, onces := s.random.IntN(2)*30, s.random.IntN(3)/2*10
	ops := make([]*record.Op, 2+s.random.IntN(24))
	for index := range ops {
		switch {
		case s.chance(reads):
			ops[index] = s.anyRead()
		case s.chance(onces):
			ops[index] = s.once(s.anyAppend())
		case s.chance(8) && s.style != routed:
			ops[index] = s.transaction(s.chainPair(2))
		default:
			ops[index] = s.anyAppend()
		}
	}
	s.send(ops...)
	for _, op := range ops {
		if op.Once != "" {
			s.insist(op)
		}
	}
}

// hopAcrossShards changes slot one to four times, which a node orders in another way than a long
// pipeline. It keeps to the hottest keys, so that others cross its path and see a swap.
func (s *session) hopAcrossShards() {
	var ops []*record.Op
	for _, slot := range s.random.Perm(hotSlots)[:2+s.random.IntN(4)] {
		for more := true; more; more = s.chance(15) {
			ops = append(ops, command("APPEND", s.hotKey(slot), s.token()))
		}
		if s.chance(10) {
			ops = append(ops, command("STRLEN", s.hotKey(s.random.IntN(hotSlots))))
		}
	}
	s.hotAppends.Add(int64(len(ops)))
	s.send(ops...)
}

func (s *session) writeOneSlot() {
	ops := make([]*record.Op, 2+s.random.IntN(40))
	keys := s.chainPair(len(ops))
	for index := range ops {
		ops[index] = command("APPEND", keys[s.random.IntN(2)], s.token())
	}
	s.send(ops...)
}

func (s *session) compareAndAppend() {
	keys := s.chainPair(2)
	watch := command("WATCH", keys[0])
	length := s.send(watch, command("STRLEN", keys[0]))
	if s.current == nil {
		return
	}
	if watch.Error != "" || length.Error != "" {
		s.sendHere(command("UNWATCH"))
		return
	}
	exec := s.transaction(keys)
	exec.Watched = &record.Watch{Key: keys[0]}
	exec.Watched.Length, _ = strconv.Atoi(length.Reply.(string))
	s.sendHere(exec)
}
