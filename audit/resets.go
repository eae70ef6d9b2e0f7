package main

// Clients that reset their connections while a long reply is being written, and clients that never log in.

import (
	"fmt"
	"slices"
)

func resetters(r *Run) {
	r.Spawn(12, "", func(c *Client) {
		key, count := fmt.Sprint("cut:", c.id), 30+c.Intn(70)
		r.AtEnd("final.reset", "LRANGE", key)
		r.AtEnd("final.reset", "WB.UNCLAIMED", key)
		push := words("RPUSH", key)
		for range count {
			push = append(push, c.Unique()+widening)
		}
		c.isNarrow, c.quitsAfter = true, 0
		c.Do("reset.push", push...)
		c.Reset() // A new connection has small buffers, so the node needs several system calls for the replies.
		c.quitsAfter = 1 + c.Intn(15)
		c.Pipe("reset.pop", 0, slices.Repeat([][]string{words("LPOP", key)}, count)...)
		c.Nap(500 * ms)
	})
}

func checkResets(h *History, r *Report) {
	pops := groupBy(h.Of("reset.pop"), func(op *Op) string { return text(op.Reply) })
	inList, labels := map[string]int{}, map[string][]string{}
	for _, jobs := range h.Final("final.reset", "LRANGE") {
		each(jobs, func(job any) { inList[text(job)]++ })
	}
	for _, entries := range h.Final("final.reset", "WB.UNCLAIMED") {
		for _, entry := range entries {
			job := text(list(entry)[1])
			labels[job] = append(labels[job], text(list(entry)[4]))
		}
	}
	for _, push := range h.Of("reset.push") {
		for _, job := range push.Cmd[2:] {
			story := fmt.Sprintf("job %s: popped by %v, %d times in its list, and in the ledger as %v", job, pops[job], inList[job], labels[job])
			r.Expect("popped-once", inList[job]+max(len(pops[job]), len(labels[job])) <= 1, push.Got, "%s", story)
			if push.Done() {
				r.Expect("accounted", pops[job] != nil || inList[job] > 0 || labels[job] != nil, push.Got, "lost %s", story)
			}
			each(pops[job], func(pop *Op) {
				r.Expect("undelivered", !slices.Contains(labels[job], "undelivered"), pop.Got, "%s", story)
			})
		}
	}
}

func strangers(r *Run) {
	r.Spawn(2, "stranger", func(c *Client) {
		c.Hop().Do("stranger", pick(c.Rand, [][]string{words("LPOP", hotList), words("LLEN", hotList), words("WB.UNCLAIMED", hotList), words("EVAL", "return 1", "0")})...)
	})
}

func checkStrangers(h *History, r *Report) {
	each(h.Of("stranger"), func(op *Op) { r.Expect("login", op.Failed("NOAUTH", "BROKEN", "UNSENT"), op.Got, "%v", op) })
}
