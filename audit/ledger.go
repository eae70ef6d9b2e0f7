package main

// The ledger's entries are lists: an id, the item, a date, a node and a label.

import (
	"maps"
	"regexp"
	"slices"
	"time"
)

// ledgerItems gives the items that are listed at the end.
func ledgerItems(h *History, role, key string) map[string]bool {
	items := map[string]bool{}
	each(h.Final(role, "WB.UNCLAIMED")[key], func(entry any) { items[text(list(entry)[1])] = true })
	return items
}

// checkLedgerKeys needs the list of keys, by which an operator finds lost jobs, to count each entry.
func checkLedgerKeys(h *History, r *Report) {
	for _, op := range slices.DeleteFunc(h.Of("ledger-keys"), func(op *Op) bool { return !op.Done() }) {
		counts := map[string]int{}
		each(list(op.Reply), func(pair any) { counts[text(list(pair)[0])] = number(list(pair)[1]) })
		for key, entries := range h.Final("final", "WB.UNCLAIMED") {
			r.Expect("ledger-keys", counts[key] == len(entries), op.Got, "%s has %d entries, and the list of keys says %d", key, len(entries), counts[key])
		}
	}
}

// checkLedgerFacts needs a reason for each entry whose item a sound worker or scheduler has received.
func checkLedgerFacts(h *History, r *Report) {
	listed := map[string]bool{}
	for _, entries := range h.Final("final", "WB.UNCLAIMED") {
		for _, entry := range entries {
			listed[text(list(entry)[1])] = true
			r.Expect("ledger-facts", slices.Contains(words("undelivered", "in-doubt"), text(list(entry)[4])), never, "%v is a guess", entry)
		}
	}
	failures := groupBy(slices.DeleteFunc(h.Of("sched."), (*Op).Done), func(op *Op) int { return op.Client })
	for _, op := range h.Of("queue.pop", "sched.take") {
		until := op.Got + map[string]Time{"queue.pop": 3 * sec, "sched.take": 10 * sec}[op.Role] // Its receipt may be open for so long.
		metFault := slices.ContainsFunc(h.Faults, func(f *Fault) bool {
			isElsewhere := f.Deaf && f.Mild && !f.Struck(op.Node) && h.IsAlone(f)
			return f.Kind != "stop-node" && !isElsewhere && f.During(op.Sent-f.Aftermath(), until)
		})
		metFailure := slices.ContainsFunc(failures[op.Client], func(write *Op) bool { return write.Node == op.Node && op.Sent < write.Got && write.Sent < until })
		if isLate := op.Got-op.Sent > op.LateAfter()*4/5+op.Blocks(); op.Reply != nil && !isLate && !metFault && !metFailure {
			isListed := slices.ContainsFunc(slices.Collect(maps.Keys(wordsIn([]*Op{op}))), func(item string) bool { return listed[item] })
			r.Expect("ledger-facts", !isListed, op.Got, "the job of %v is in the ledger for no reason", op)
		}
	}
}

// LateAfter is how long the op's library waits for a reply.
func (op *Op) LateAfter() Time {
	if op.Mode == "glide" {
		return 250 * ms
	}
	return 2 * sec
}

// hungWorker gets a job, sends nothing more, and dies up to 6 s later.
func hungWorker(c *Client) {
	if pop := c.Do("queue.hung", "LPOP", hotList); pop.Reply != nil {
		c.Nap(6 * sec)
		c.Reset()
		c.run.Write(line{Op: &Op{Role: "died", Client: c.id, Node: c.node, Cmd: words("(died)", popped(pop)), Sent: pop.Sent, Got: c.run.Now()}})
	}
}

// checkHungWorkers needs their jobs in the ledger, unless the one node that could know has ended before it could say so.
func checkHungWorkers(h *History, r *Report) {
	jobs, _ := readJobs(h)
	for _, op := range h.Of("died") {
		if !slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.Ended() && f.Struck(op.Node) && f.During(op.Sent, op.Got+5*sec) }) {
			r.Expect("broken-connection", jobs[op.Cmd[1]].inLedger > 0, op.Got, "%v leaves no entry for %v", op, jobs[op.Cmd[1]])
		}
	}
}

const abandoned = "{a}abandoned" + widening

// abandoners pop thousands of short jobs at a time from a list with a long name, and crash before the reply comes.
// One sound worker pops from and pushes on another list of that shard.
func abandoners(r *Run) {
	r.AtEnd("final.reset", "LRANGE", abandoned)
	r.AtEnd("final.reset", "WB.UNCLAIMED", abandoned)
	filler := r.NewClient(r.Nodes()[0])
	defer filler.Close()
	for range 10 {
		push := words("RPUSH", abandoned)
		for range 20_000 {
			push = append(push, filler.Unique())
		}
		filler.Do("reset.push", push...)
	}
	r.Spawn(2, "", func(c *Client) {
		c.patience = 20 * ms // No commit is that quick.
		c.Do("reset.abandon", "LPOP", abandoned, "1000")
		c.Nap(100 * ms)
	})
	r.setUp("worker.fill", [][]string{append(words("RPUSH", "{a}worked"), slices.Repeat(words("job"), 1000)...)})
	r.Spawn(1, "", func(c *Client) {
		c.Do("worker.pop", "LPOP", "{a}worked")
		c.Do("worker.push", "RPUSH", "{a}worked", "job")
		time.Sleep(100 * ms)
	})
	r.Spawn(12, "", func(c *Client) {
		c.Do("memory", "INFO", "memory")
		time.Sleep(sec)
	})
}

// mostMemory is the hard limit for a `max_memory` of 16 MiB, with room for two requests that pass it (docs/reference/limits.md).
const mostMemory = (16 + 16/8 + 32 + 2*32) << 20

func checkMemory(h *History, r *Report) {
	counted := regexp.MustCompile(`used_memory_dataset:(\d+)`)
	for _, op := range h.Of("memory") {
		if found := counted.FindStringSubmatch(text(op.Reply)); found != nil { // A node that has just started has no figure.
			r.Expect("bounded", number(found[1]) <= mostMemory, op.Got, "%s counts %d MiB of data", op.Node, number(found[1])>>20)
		}
	}
}
