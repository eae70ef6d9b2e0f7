package main

// What a node that stops politely may do to its own blocked pops, and to writes on other nodes.

import (
	"slices"
	"strings"
)

// waiters block on a list that nobody pushes on, alone or behind other commands.
func waiters(r *Run) {
	r.Spawn(36, "", func(c *Client) {
		cmds := [][]string{words("SET", "{e}mark", "1"), words("BLPOP", "{e}empty", "1"), words("BLPOP", "{e}empty", "3")}
		c.Pipe("wait", 0, cmds[c.Intn(3):]...)
	})
}

// checkTimeouts judges every blocking pop. A timeout is a length of its node's time, so a jump of that clock ends it.
func checkTimeouts(h *History, r *Report) {
	for _, op := range h.Ops {
		if op.Blocks() > 0 && op.Done() && op.Reply == nil && !h.HasJumped(op) {
			r.Expect("early-nil", op.Got-op.Sent >= op.Blocks(), op.Got, "%v", op)
		}
	}
}

func checkPoliteStop(h *History, r *Report) {
	var conns map[int][]*Op
	for _, f := range h.Faults {
		if f.Kind != "stop-node" || !h.IsAlone(f) || h.Profile == "full" || h.Profile == "moves" {
			continue
		}
		if conns == nil {
			conns = groupBy(h.Ops, func(op *Op) int { return op.Conn })
		}
		for _, ops := range conns {
			var past cutShort
			for _, op := range ops {
				// On a busy machine, uploads are refused with no fault at all.
				isExempt := op.Failed("BROKEN", "ERR") || op.Mode == "cluster" || op.Role == "pipe.upload" || op.WasProvoked() || op.WasRedisError() || op.Mode == "stranger" || op.WasDenied()
				if op.IsWrite() && op.Sent > f.Begin && op.Got < f.To && !f.Struck(op.Node) && !isExempt {
					check := "polite-stop"
					if h.isEarlierFaults(past.firstError(op), f) {
						check = "polite-leftover"
					}
					r.Expect(check, op.Done(), op.Got, "%v", op)
				}
				past.note(op)
			}
		}
	}
}

// isEarlierFaults says that an error came before the stop began, during another kind of fault or in the 3 s after it.
func (h *History) isEarlierFaults(failed *Op, stop *Fault) bool {
	return failed != nil && failed.Got < stop.Begin && slices.ContainsFunc(h.Faults, func(f *Fault) bool {
		return f.Kind != "stop-node" && f.During(failed.Sent-3*sec, failed.Got)
	})
}

// After a write has failed, a connection that has pipelined is refused that write's slot for at most 21 s.
// A pipeline that begins in the first 20 s has 21 s of its own, so the most is 41 s.
const refusalsLastAtLeast, refusalsInsistUntil, refusalsLast = 10 * sec, 20 * sec, 21 * sec

// cutShort follows one connection, to find the error that a refusal is left over from.
type cutShort struct {
	previous     *Op
	batchSent    Time // When the pipeline of `previous` began
	hasPipelined bool
	failures     map[string]*Op // By slot: its latest write that was not refused for an earlier one, if that failed
}

func (c *cutShort) note(op *Op) {
	c.hasPipelined = c.hasPipelined || c.previous != nil && c.previous.IsWrite() && op.Sent < c.previous.Got
	c.batchSent = c.pipelineBegan(op)
	if c.previous = op; c.failures == nil {
		c.failures = map[string]*Op{}
	}
	if op.IsWrite() && !op.IsBehindFailure() {
		if delete(c.failures, op.Slot()); op.Failed("TRYAGAIN", "UNKNOWN") {
			c.failures[op.Slot()] = op
		}
	}
}

func (c *cutShort) pipelineBegan(op *Op) Time {
	if c.previous != nil && c.previous.Batch == op.Batch {
		return c.batchSent
	}
	return op.Sent
}

// firstError gives the failed write that the op was refused for, or nil if there is none that could explain it.
func (c *cutShort) firstError(op *Op) *Op {
	failed := c.failures[op.Slot()]
	if failed == nil || !op.IsBehindFailure() || !c.hasPipelined {
		return nil
	}
	since := failed.Got
	if began := c.pipelineBegan(op); began < since+refusalsInsistUntil {
		since = max(since, began)
	}
	if op.Sent-since > refusalsLast {
		return nil
	}
	return failed
}

func (op *Op) IsBehindFailure() bool {
	return strings.Contains(op.Err, "not applied: an earlier write of this pipeline to the same slot failed")
}

// Slot gives the part of a write's first key that chooses its slot. A database other than 0 is all one slot.
func (op *Op) Slot() string {
	cmds := split(op.Cmd)
	cmd := cmds[min(1, len(cmds)-1)]
	if cmd[0] == "WB.ONCE" {
		cmd = cmd[2:]
	}
	if strings.HasPrefix(cmd[0], "EVAL") {
		cmd = cmd[2:]
	}
	if op.Database != "" || len(cmd) < 2 {
		return op.Database
	}
	_, rest, _ := strings.Cut(cmd[1], "{")
	if tag, _, isClosed := strings.Cut(rest, "}"); isClosed && tag != "" {
		return tag
	}
	return cmd[1]
}
