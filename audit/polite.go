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
	for _, f := range h.Faults {
		if f.Kind != "stop-node" && f.Kind != "drain-node" || !h.IsAlone(f) || h.Profile == "full" || h.Profile == "moves" || h.Profile == "operator-moved" {
			continue
		}
		var spares []string // They serve nobody.
		for _, survey := range h.Of("survey") {
			if survey.Got < f.Begin {
				spares = unseatedIn(survey)
			}
		}
		for _, op := range h.Ops {
			// On a busy machine, uploads are refused with no fault at all.
			isExempt := op.Failed("BROKEN", "ERR") || op.Role == "pipe.upload" || op.WasProvoked() || op.WasRedisError() || op.Mode == "stranger" || op.WasDenied()
			// A strict connection has asked to be refused behind its first failure, which is judged by itself.
			isExempt = isExempt || op.IsStrict() && strings.Contains(op.Err, "send WB.WRITES STRICT to go on")
			if op.IsWrite() && op.Sent > f.Begin && op.Got < f.To && !f.Struck(op.Node) && !slices.Contains(spares, op.Node) && !isExempt {
				r.Expect("polite-stop", op.Done(), op.Got, "%v", op)
			}
		}
	}
}
