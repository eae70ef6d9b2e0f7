package main

// Schedulers like Huey's or Sidekiq's. Each removes due jobs from a sorted set with a script or a transaction,
// pushes them one by one through any node of its pool, and repeats nothing that fails. Now and then it drops a job.

import (
	"encoding/json"
	"fmt"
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
	r.Spawn(24, "", func(c *Client) { c.schedule(r.Nodes()) })
	r.Spawn(12, "", func(c *Client) { c.schedule(words(c.node)) })
}

func (c *Client) schedule(pool []string) {
	c.from = net.IPv4(127, 1, byte(c.id>>8), byte(c.id)) // Nodes tell clients apart by their addresses.
	home, jobs := c.node, []any{}
	if c.id%3 > 0 {
		jobs = list(c.Do("sched.take", "EVAL", takeDue, "1", delayed).Reply)
	} else if replies := list(c.Multi("sched.take", words("ZRANGE", delayed, "0", "1"), words("ZREMRANGEBYRANK", delayed, "0", "1")).Reply); replies != nil {
		jobs = list(replies[0])
	}
	for _, job := range jobs {
		if c.node = pick(c.Rand, pool); c.Intn(100) > 0 {
			c.Do("sched.push", "RPUSH", ready, text(job))
		}
	}
	c.node = home
	time.Sleep(100 * ms)
}

// lookForLostJobs asks two nodes which jobs are lost, with and without an id, has both put them back, and reads the schedule again.
func (r *Run) lookForLostJobs(nodes ...string) {
	if _, hasScheduler := r.atEnd.Load("LRANGE " + ready); !hasScheduler {
		return
	}
	byDefault := words("lost", "--from", delayed, "--into", ready)
	cmd := slices.Concat(byDefault, words("--id-pattern", ".+"))
	var ids []string
	read := func(output *json.Decoder) ([]removal, error) {
		var verdict struct {
			Lost       []removal
			CannotTell int `json:"cannot_tell"`
			Doubts     []any
		}
		err := output.Decode(&verdict)
		if verdict.CannotTell > 0 {
			err = fmt.Errorf("of %d jobs: %v", verdict.CannotTell, verdict.Doubts)
		}
		ids = nil
		each(verdict.Lost, func(it removal) { ids = append(ids, it.ID) })
		return verdict.Lost, err
	}
	each(nodes, func(node string) { r.ask("lost.named", node, read, byDefault...) })
	each(nodes, func(node string) { r.ask("lost.named", node, read, cmd...) })
	putBack := slices.Concat(cmd, words("--put-back"), ids)
	each(nodes, func(node string) { r.ask("lost.put-back", node, read, putBack...) })
	c := r.NewClient(nodes[0])
	defer c.Close()
	c.insist("lost.schedule", "ZRANGE", delayed, "0", "-1")
}

func checkScheduler(h *History, r *Report) {
	listed, copies, received := ledgerItems(h, "final.sched", delayed), map[string]int{}, wordsIn(h.Of("sched.take"))
	for _, job := range slices.Concat(h.Final("final.sched", "ZRANGE")[delayed], h.Final("final.sched", "LRANGE")[ready]) {
		copies[text(job)]++
	}
	story, mustKnow, lastTake := map[string][]*Op{}, map[string]bool{}, map[int][]*Op{}
	for _, op := range h.Of("sched.take", "sched.push") {
		steps := lastTake[op.Client]
		if op.Role == "sched.take" {
			lastTake[op.Client] = []*Op{op}
			continue
		}
		job := op.Cmd[2]
		story[job], lastTake[op.Client] = []*Op{steps[0], op}, append(steps, op)
		lastHeard := steps[0].Got
		for _, step := range steps {
			if step.Node == op.Node {
				lastHeard = step.Got
			}
		}
		mustKnow[job] = op.Node == steps[0].Node && op.Sent-lastHeard <= 1500*ms // No node can know of a client that dawdles.
	}
	isLost := map[string]bool{} // It is false for a job that may never have been added, and absent for one that is not lost.
	for _, add := range h.Of("sched.add") {
		for _, job := range words(add.Cmd[3], add.Cmd[5]) {
			r.Expect("popped-once", copies[job] <= 1, add.Got, "%s is there %d times", job, copies[job])
			if copies[job] == 0 && !add.Refused() {
				isLost[job] = add.Done() || received[job] || listed[job]
			}
			if steps := append([]*Op{add}, story[job]...); add.Done() && !received[job] || mustKnow[job] {
				r.Expect("scheduler", copies[job] > 0 || listed[job], steps[len(steps)-1].Got, "%s is in no ledger: %v", job, steps)
			}
		}
	}
	checkLost(h, r, isLost, story)
}

func checkLost(h *History, r *Report, isLost map[string]bool, story map[string][]*Op) {
	for _, asked := range h.Of("lost.named") {
		if r.Expect("lost", asked.Done(), asked.Got, "%s cannot tell: %s", asked.Node, asked.Err); !asked.Done() {
			continue
		}
		named, expected := removalsIn(asked), h.Final("final.sched", "ZRANGE")[delayed]
		for job, isCertain := range isLost {
			r.Expect("lost", !isCertain || named[entry{delayed, job}] > 0, asked.Got, "%s does not name %s: %v", asked.Node, job, story[job])
		}
		for e, count := range named {
			_, mayBeLost := isLost[e.item]
			r.Expect("lost", mayBeLost && count == 1, asked.Got, "%s names %s %d times: %v", asked.Node, e.item, count, story[e.item])
			expected = append(expected, e.item)
		}
		for _, after := range h.Final("lost.schedule", "ZRANGE") {
			isWhole := !slices.ContainsFunc(expected, func(job any) bool { return !slices.Contains(after, job) })
			r.Expect("put-back", isWhole && len(after) == len(expected), asked.Got, "the schedule has %d jobs, and should have %d", len(after), len(expected))
		}
	}
}
