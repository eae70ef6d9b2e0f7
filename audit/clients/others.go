package clients

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"waybill/audit/record"
)

const commandsPerSmallPair = 60

// small sends one of many kinds of command to a key that is soon retired.
func (s *session) small() {
	number := s.smallCommands.Add(1) / commandsPerSmallPair
	text, list := fmt.Sprintf("%c%d", record.SmallString, number), fmt.Sprintf("%c%d", record.SmallList, number)
	value := s.token()
	choices := [][]string{
		{"GET", text}, {"GET", text}, {"SET", text, value}, {"GETSET", text, value},
		{"SETNX", text, value}, {"GETDEL", text},
		{"RPUSH", list, value}, {"LPUSH", list, value}, {"LPOP", list}, {"RPOP", list},
		{"BLPOP", list, "0.2"}, {"LLEN", list}, {"LRANGE", list, "0", "-1"},
	}
	op := command(choices[s.random.IntN(len(choices))]...)
	if op.IsWrite() && s.chance(15) {
		s.insist(s.send(s.once(op)))
	} else {
		s.send(op)
	}
}

// visit starts a short-lived session and does not wait for it. The others are soon all stuck in an
// outage, and these keep new commands arriving at every stage of it.
func (s *session) visit() {
	visitor := s.newSession([]style{steady, roaming, holding, readOnly}[s.random.IntN(4)])
	s.group.Go(func() {
		defer visitor.hangUp()
		steps := []func(){visitor.read, visitor.mix, visitor.mix, visitor.produce, visitor.work, visitor.writeOneSlot, visitor.hopAcrossShards}
		if visitor.style == readOnly {
			steps = steps[:1]
		}
		for range 3 {
			steps[visitor.random.IntN(len(steps))]()
		}
	})
	s.rest(30 * time.Millisecond)
}

func (s *session) writeFixedKeys() {
	defer s.hangUp()
	for range 20 {
		ops, failed := make([]*record.Op, record.FixedKeys), false
		for index := range ops {
			ops[index] = command("SET", fmt.Sprintf("%c%d", record.Fixed, index), "fixed")
		}
		s.send(ops...)
		for _, op := range ops {
			failed = failed || op.Error != ""
		}
		if !failed {
			return
		}
	}
	s.recorder.Trouble("the cluster took no writes before any fault")
}

// scan walks the fixed keys, carrying the cursor from node to node.
func (s *session) scan() {
	for cursor := "0"; !s.abandoned.Load(); s.rest(50 * time.Millisecond) {
		page := s.send(command("SCAN", cursor, "MATCH", string(record.Fixed)+"*", "COUNT", "500"))
		if page.Error == "" {
			if cursor = record.Strings(page.Reply)[0]; cursor == "0" {
				return
			}
		}
	}
}

var ballast = strings.Repeat("x", 16<<10)

func (s *session) addBallast() {
	ops := make([]*record.Op, 4)
	for index := range ops {
		ops[index] = command("SET", fmt.Sprintf("%c%d", record.Ballast, s.random.IntN(300)), ballast)
	}
	s.send(ops...)
}

// outrunDisk overwrites one key with more than the log may hold, so that its shard must slow writers.
func (s *session) outrunDisk() {
	s.rest(20 * time.Second)
	ops, key := make([]*record.Op, 384), fmt.Sprintf("%c%d", record.Ballast, s.random.IntN(300))
	for index := range ops {
		ops[index] = command("SET", key, ballast)
	}
	s.send(ops...)
}

// fillShard keeps some shard at its memory limit for a second.
func (s *session) fillShard() {
	s.rest(20 * time.Second)
	keys, tag := []string{"DEL"}, s.next()
	for full := false; !full && len(keys) < 100; {
		ops := make([]*record.Op, 8)
		for index := range ops {
			keys = append(keys, fmt.Sprintf("%c{%d}%d", record.Ballast, tag, len(keys)))
			ops[index] = command("SETRANGE", keys[len(keys)-1], "1000000", "x")
		}
		full = s.send(ops...).Error != ""
	}
	time.Sleep(time.Second)
	for s.send(command(keys...)).Error != "" && !s.abandoned.Load() {
	}
}

// flush empties the cluster in the middle of a pipeline, and reads what that left.
func (s *session) flush() {
	read := command("MGET")
	sets := func() (ops []*record.Op) {
		for range s.random.IntN(7) {
			key := fmt.Sprintf("%c%d", record.Flushed, s.next())
			ops, read.Args = append(ops, command("SET", key, "set")), append(read.Args, key)
		}
		return ops
	}
	s.send(slices.Concat(sets(), []*record.Op{command("FLUSHALL")}, sets())...)
	if len(read.Args) > 1 {
		s.send(read)
	}
	s.rest(time.Second)
}

// watchExpiry sets a key for a while, as a lock would be, and reads it until after it should go.
func (s *session) watchExpiry() { s.watchKey(500 + s.random.IntN(3000)) }

// watchLongExpiry outlasts the pause with which the cluster's clock leaps, and so can notice a leap.
func (s *session) watchLongExpiry() { s.watchKey(8000 + s.random.IntN(8000)) }

func (s *session) watchKey(life int) {
	key := fmt.Sprintf("%c%d", record.Expiring, s.next())
	if s.send(command("SET", key, "held", "PX", fmt.Sprint(life))).Error != "" {
		return
	}
	for end := time.Now().Add(time.Duration(life+500) * time.Millisecond); time.Now().Before(end); {
		s.send(command("GET", key))
		s.rest(60 * time.Millisecond)
	}
}
