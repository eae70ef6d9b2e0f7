package main

// Schedulers like Huey's or Sidekiq's. Each removes due jobs from a sorted set with a script or a transaction,
// pushes them one by one through any node of its pool, and repeats nothing that fails.

import (
	"net"
	"slices"
	"time"
)

const (
	delayed, ready = "{s}delayed", "ready"
	takeDue        = "local due = redis.call('ZRANGE', KEYS[1], 0, 1) if #due > 0 then redis.call('ZREM', KEYS[1], unpack(due)) end return due"
)

func scheduler(r *Run) {
	r.AtEnd("final.sched", "ZRANGE", delayed, "0", "-1")
	r.AtEnd("final.sched", "WB.UNCLAIMED", delayed)
	r.AtEnd("final.sched", "LRANGE", ready)
	r.Spawn(12, "", func(c *Client) { c.Do("sched.add", "ZADD", delayed, "1", "job"+c.Unique(), "1", "job"+c.Unique()) })
	r.Spawn(24, "", func(c *Client) {
		c.from = net.IPv4(127, 1, byte(c.id>>8), byte(c.id)) // Nodes tell clients apart by their addresses.
		home, jobs := c.node, []any{}
		if c.id%3 > 0 {
			jobs = list(c.Do("sched.take", "EVAL", takeDue, "1", delayed).Reply)
		} else if replies := list(c.Multi("sched.take", words("ZRANGE", delayed, "0", "1"), words("ZREMRANGEBYRANK", delayed, "0", "1")).Reply); replies != nil {
			jobs = list(replies[0])
		}
		each(jobs, func(job any) { c.Hop().Do("sched.push", "RPUSH", ready, text(job)) })
		c.node = home
		time.Sleep(100 * ms)
	})
}

func checkScheduler(h *History, r *Report) {
	listed, copies := ledgerItems(h, "final.sched", delayed), map[string]int{}
	underAnyLabel := itemsOf(h.Final("final.sched", "WB.UNCLAIMED")[delayed])
	for _, job := range slices.Concat(h.Final("final.sched", "ZRANGE")[delayed], h.Final("final.sched", "LRANGE")[ready]) {
		copies[text(job)]++
	}
	story, wasSlow, lastTake := map[string][]*Op{}, map[string]bool{}, map[int][]*Op{}
	for _, op := range h.Of("sched.take", "sched.push") {
		steps := lastTake[op.Client]
		if op.Role == "sched.take" {
			lastTake[op.Client] = []*Op{op}
			continue
		}
		job := op.Cmd[2]
		story[job], lastTake[op.Client] = []*Op{steps[0], op}, append(steps, op)
		wasSlow[job] = op.Sent-steps[len(steps)-1].Got > 1500*ms // No node can know of a client that dawdles.
	}
	for _, add := range h.Of("sched.add") {
		for _, job := range words(add.Cmd[3], add.Cmd[5]) {
			r.Expect("popped-once", copies[job] <= 1, add.Got, "%s is there %d times", job, copies[job])
			steps := append([]*Op{add}, story[job]...)
			check, last := "scheduler", steps[len(steps)-1]
			if h.MetDeadSocket(last) {
				check = "dead-socket"
			}
			if (add.Done() || story[job] != nil) && !wasSlow[job] {
				wasReceived := story[job] != nil // Only then is it true that the job is merely unseen.
				r.Expect(check, copies[job] > 0 || listed[job] || wasReceived && underAnyLabel[job], last.Got, "lost %s: %v", job, steps)
			}
		}
	}
}
