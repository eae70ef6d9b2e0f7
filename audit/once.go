package main

// Pushes and pops under WB.ONCE, repeated at random nodes: at the same moment, until they succeed, and long afterwards.

import (
	"fmt"
	"slices"
)

const onceList = "{o}jobs"

func once(r *Run) {
	r.AtEnd("final.once", "LRANGE", onceList)
	r.AtEnd("final.once", "WB.UNCLAIMED", onceList)
	r.Spawn(2, "", func(c *Client) { c.Hop().Do("once.fill", "RPUSH", onceList, c.Unique(), c.Unique(), c.Unique()) })
	for range 16 {
		var past [][]string
		r.Spawn(1, "", func(c *Client) {
			cmd := words("WB.ONCE", pick(c.Rand, words("{o}", ""))+c.Unique(), "LPOP", onceList)
			if c.Intn(3) > 0 {
				cmd = append(cmd[:2], c.Append("log{o}")...)
			}
			past = append(past, cmd)
			if rival := r.NewClient(""); c.Intn(3) == 0 {
				r.clients.Add(1)
				go func() { defer r.clients.Done(); rival.Hop().Do("once.do", cmd...); rival.Close() }()
			}
			for !c.Hop().Do("once.do", cmd...).Done() && !r.isOver.Load() {
			}
			c.Hop().Do("once.do", past[max(0, len(past)-1-c.Intn(100))]...)
		})
	}
}

// idsBySlot sends one id with two commands on different slots, repeats both, and then tries a third command on the first slot.
func idsBySlot(r *Run) {
	r.Spawn(6, "", func(c *Client) {
		id, order := c.Unique(), c.Perm(len(spreadTags))
		for _, i := range []int{0, 1, 0, 1} {
			for !c.Hop().Do("slotted.same", "WB.ONCE", id, "INCRBY", spreadTags[order[i]]+id, fmt.Sprint(1+i)).Done() {
				if r.isOver.Load() {
					return
				}
			}
		}
		c.Hop().Do("slotted.other", "WB.ONCE", id, "INCRBY", spreadTags[order[0]]+id, "7")
	})
}

func checkIdsBySlot(h *History, r *Report) {
	for _, op := range h.Of("slotted.") {
		r.Expect("once-by-slot", !op.Done() || op.Role == "slotted.same" && op.Reply == op.Cmd[4], op.Got, "%v", op)
	}
}

func onceId(op *Op) string { return op.Cmd[1] }

func checkOnceReplies(h *History, r *Report) {
	for _, ops := range groupBy(slices.DeleteFunc(h.Of("once.do"), func(op *Op) bool { return !op.Done() }), onceId) {
		for _, op := range ops[1:] {
			if op.Got-ops[0].Sent < 290*sec {
				r.Expect("once", op.Reply == ops[0].Reply, op.Got, "%v, and then %v", ops[0], op)
			}
		}
	}
}

// checkOncePops needs each job to go to one id, or to be in the list or its ledger.
func checkOncePops(h *History, r *Report) {
	takers := map[string][]string{}
	for _, op := range h.Of("once.do") {
		if job := text(op.Reply); op.Cmd[2] == "LPOP" && job != "" && !slices.Contains(takers[job], onceId(op)) {
			takers[job] = append(takers[job], onceId(op))
		}
	}
	for _, job := range h.Final("final.once", "LRANGE")[onceList] {
		takers[text(job)] = append(takers[text(job)], "the list")
	}
	listed := ledgerItems(h, "final.once", onceList)
	for _, push := range h.Of("once.fill") {
		for _, job := range push.Cmd[2:] {
			story := fmt.Sprintf("job %s of %v went to %v", job, push, takers[job])
			r.Expect("popped-once", len(takers[job]) <= 1, push.Got, "%s", story)
			r.Expect("accounted", !push.Done() || takers[job] != nil || listed[job], push.Got, "%s", story)
		}
	}
}
