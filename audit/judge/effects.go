package judge

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"waybill/audit/record"
)

const never = time.Duration(math.MaxInt64)

// effect is something that happens at most once: a command, or all the attempts of one WB.ONCE.
type effect struct {
	*record.Op            // the first attempt that was not refused, if there is one
	answer     *record.Op // the first attempt that was answered
	live       int        // attempts that were not refused
	index      int        // of Op in the history
}

func (e *effect) refused() bool { return e.live == 0 }

func (e *effect) mayBeStale() bool { return e.Mode == record.ReadOnly && !e.IsWrite() }

// latest is when it had certainly happened.
func (e *effect) latest() time.Duration {
	if e.answer == nil {
		return never
	}
	return e.answer.Return
}

// shown is the attempt that says most in a report.
func (e *effect) shown() *record.Op {
	if e.answer != nil {
		return e.answer
	}
	return e.Op
}

func (c *court) gatherEffects() {
	c.of = make(map[*record.Op]*effect, len(c.Ops))
	byID := map[string]*effect{}
	for index, op := range c.Ops {
		if index == 0 || c.Ops[index-1].Batch != op.Batch {
			c.batches = append(c.batches, nil)
		}
		c.batches[len(c.batches)-1] = append(c.batches[len(c.batches)-1], op)

		e := byID[op.Once]
		if e == nil {
			e = &effect{Op: op}
			c.effects = append(c.effects, e)
			if op.Once != "" {
				byID[op.Once] = e
			}
		}
		c.of[op] = e
		c.addAttempt(e, op, index)
	}
}

func (c *court) addAttempt(e *effect, op *record.Op, index int) {
	if op.Outcome() == record.Refused {
		return
	}
	if e.live++; e.live == 1 {
		e.Op, e.index = op, index
	}
	if op.Outcome() != record.Answered {
		return
	}
	if e.live > 1 {
		c.Evidence[Once]++
	}
	if e.answer == nil {
		e.answer = op
	} else if !reflect.DeepEqual(op.Reply, e.answer.Reply) {
		c.breach(Once, "a repeat got another reply", e.answer, op)
	}
}

func (c *court) judgeErrors() {
	touched := c.ledgersTouched()
	for _, op := range c.Ops {
		if op.Error != "" {
			c.Evidence[Errors]++
		}
		if op.Outcome() == record.Unexpected && !(isRevoked(op) && touched[op.Key()]) {
			c.breach(Errors, "an error outside the contract", op)
		}
		if strings.HasPrefix(op.Error, "OOM") && !grows(op) {
			c.breach(Errors, "a full shard refused what adds no data", op)
		}
	}
}

func grows(op *record.Op) bool {
	return slices.Contains([]string{"APPEND", "EXEC", "RPUSH", "LPUSH", "SET", "SETNX", "GETSET", "SETRANGE"}, op.Args[0])
}

// judgeHoles relies on each pipeline leaving its client in one write, so that all of it reaches the
// node before any error leaves. A strict one may have no hole whatever the timing.
func (c *court) judgeHoles() {
	for _, batch := range c.batches {
		failed := map[string]*record.Op{}
		for _, op := range batch {
			if !op.IsWrite() || op.Family() == record.Ballast || op.Mode.Trickles() && !op.Mode.IsStrict() {
				continue
			}
			e, slot := c.of[op], record.Tag(op.Key())
			if op.Mode.IsStrict() {
				slot = "any"
			}
			applied, traced := c.applied[e]
			if earlier := failed[slot]; earlier != nil {
				c.Evidence[NoHoles]++
				if op.Outcome() == record.Answered || applied && e.live == 1 && e.Op == op {
					c.breach(NoHoles, "a write applied behind a failed one in its slot", earlier, op)
				}
			} else if op.Outcome() == record.Refused || op.Outcome() == record.InDoubt && traced && !applied {
				failed[slot] = op
			}
		}
	}
}

// judgeResends stands for a client that sends a whole pipeline again if its first reply is TRYAGAIN.
// It judges those that left in one write, on one connection.
func (c *court) judgeResends() {
	for _, batch := range c.batches {
		first := batch[0]
		if !strings.HasPrefix(first.Error, "TRYAGAIN") || first.Queued != nil || first.Mode == record.Routed ||
			first.Mode.Trickles() || first.Mode.IsStrict() || !slices.ContainsFunc(batch[1:], (*record.Op).IsWrite) {
			continue
		}
		c.Evidence[Resends]++
		for _, op := range batch[1:] {
			e := c.of[op]
			if op.IsWrite() && (op.Outcome() == record.Answered || c.applied[e] && e.live == 1 && e.Op == op) {
				c.breach(Resends, "a write applied behind a first reply that invites a resend", first, op)
			}
		}
	}
}

// judgeScans expects each session to walk the fixed keys from cursor 0 to cursor 0, again and again.
func (c *court) judgeScans() {
	found := map[int][]string{}
	for _, op := range c.Ops {
		if op.Args[0] != "SCAN" || op.Error != "" {
			continue
		}
		page := record.Strings(op.Reply)
		if found[op.Session] = append(found[op.Session], page[1:]...); page[0] != "0" {
			continue
		}
		c.Evidence[Scan]++
		keys := found[op.Session]
		slices.Sort(keys)
		if distinct := len(slices.Compact(keys)); len(keys) != record.FixedKeys || distinct != record.FixedKeys {
			c.breach(Scan, fmt.Sprintf("a scan returned %d keys, of which %d differ, for %d", len(keys), distinct, record.FixedKeys), op)
		}
		delete(found, op.Session)
	}
}
