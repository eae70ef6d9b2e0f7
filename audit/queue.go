package main

// The hot queue: producers, workers that pop in every way, and a janitor that races the cluster to put undelivered jobs back.

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

const hotList = "{q}hot"

func queue(workers int) workload {
	return func(r *Run) {
		r.AtEnd("final.queue", "LRANGE", hotList)
		r.AtEnd("final.queue", "WB.UNCLAIMED", hotList)
		r.Spawn(workers/10, "", func(c *Client) {
			push := words("RPUSH", hotList, c.Unique())
			for isBusy := r.Now()/(3*sec)%3 > 0; isBusy && len(push) < 16; { // A third of the time, the list runs dry.
				push = append(push, c.Unique())
			}
			if number(c.Do("queue.push", push...).Reply) > 2*workers {
				c.Nap(400 * ms)
			}
		})
		r.Spawn(workers, "", func(c *Client) {
			moved := fmt.Sprint("{q}moved", c.id%8)
			r.AtEnd("final.queue", "LRANGE", moved)
			switch pop := words("LPOP", hotList); c.Intn(10) {
			case 0:
				c.Do("queue.pop", "LMOVE", hotList, moved, "LEFT", "RIGHT")
			case 1:
				c.Do("queue.pop", "BLMOVE", hotList, moved, "LEFT", "RIGHT", "1")
			case 2, 3:
				c.Do("queue.pop", "BLPOP", hotList, "1")
			case 4:
				c.Pipe("queue.pop", 0, pop, pop, pop)
			default:
				c.Do("queue.pop", pop...)
			}
		})
	}
}

// rudeQueue adds workers that crash before their reply comes or after it, workers that go on sending to a silent node,
// workers whose library is impatient, and the janitor.
func rudeQueue(r *Run) {
	r.Spawn(12, "", func(c *Client) {
		c.patience = between(c.Rand, ms, 250*ms)
		c.Do("queue.rude", "LPOP", hotList)
	})
	r.Probe(150*ms, func(c *Client) { c.Do("queue.pop", "LPOP", hotList) })
	r.Spawn(12, "glide", func(c *Client) { c.Do("queue.pop", "LPOP", hotList) })
	r.Spawn(24, "", hungWorker)
	after := "0"
	r.Spawn(1, "", func(c *Client) {
		var requeues [][]string
		for _, entry := range list(c.Hop().Do("queue.ledger", "WB.UNCLAIMED", hotList, "500", after).Reply) {
			if after = text(list(entry)[0]); list(entry)[4] == "undelivered" {
				requeues = append(requeues, words("WB.REQUEUE", hotList, after))
			}
		}
		if len(requeues) > 0 {
			c.Pipe("queue.requeue", 0, requeues...)
		}
		time.Sleep(300 * ms)
	})
}

// waitingLine keeps workers blocked for seconds on a list that gets few jobs.
func waitingLine(r *Run) {
	r.Spawn(24, "", func(c *Client) { c.Do("line.wait", "BLPOP", "{a}line", "6") })
	r.Spawn(1, "", func(c *Client) { c.Do("line.push", "RPUSH", "{a}line", fmt.Sprint(int(r.Now()/ms))) })
}

func checkWaitingLine(h *History, r *Report) {
	served := slices.DeleteFunc(h.Of("line.wait"), func(op *Op) bool { return op.Reply == nil })
	for _, first := range served {
		for _, second := range served {
			if first.Sent+2*sec < second.Sent && second.Sent < first.Got { // A pop has parked within 1.5 s.
				r.Expect("first-served", number(popped(first)) < number(popped(second)), second.Got, "%v got an earlier job than %v", second, first)
			}
		}
	}
}

// job is all that the record says of one item.
type job struct {
	name        string
	push        *Op
	pops        []*Op
	lists       []string // Where it is at the end
	inLedger    int      // How often, at the end
	wasListed   bool     // In the ledger at any time, so perhaps put back at the head
	undelivered []string // The ids of such entries
	returns     int      // How often it has come back to the hot list, by the history
}

func (j *job) String() string {
	return fmt.Sprintf("job %s: pushed by %v, popped by %v, at the end in %v and %d times in the ledger", j.name, j.push, j.pops, j.lists, j.inLedger)
}

func popped(op *Op) string {
	if op.Cmd[0] == "BLPOP" && op.Reply != nil {
		return text(list(op.Reply)[1])
	}
	return text(op.Reply)
}

func readJobs(h *History) (jobs map[string]*job, nils []*Op) {
	jobs = map[string]*job{}
	get := func(name any) *job {
		if jobs[text(name)] == nil {
			jobs[text(name)] = &job{name: text(name)}
		}
		return jobs[text(name)]
	}
	for _, op := range h.Of("queue.", "final.queue") {
		switch {
		case op.Role == "queue.push":
			each(op.Cmd[2:], func(name string) { get(name).push = op })
		case !op.Done() || op.Cmd[0] == "WB.REQUEUE":
		case op.Cmd[0] == "LRANGE":
			each(list(op.Reply), func(name any) { get(name).lists = append(get(name).lists, op.Cmd[1]) })
		case op.Cmd[0] == "WB.UNCLAIMED":
			for _, entry := range list(op.Reply) {
				j := get(list(entry)[1])
				if j.wasListed = true; list(entry)[4] == "undelivered" {
					j.undelivered = append(j.undelivered, text(list(entry)[0]))
				}
				if op.Role == "final.queue" {
					j.inLedger++
				}
			}
		case op.Reply == nil:
			nils = append(nils, op)
		default:
			get(popped(op)).pops = append(get(popped(op)).pops, op)
		}
	}
	for _, asked := range h.Of("history") {
		for e, removals := range removalsIn(asked) {
			if j := jobs[e.item]; j != nil && e.key == hotList {
				if j.returns = removals - 1; slices.Contains(j.lists, hotList) {
					j.returns++
				}
				j.wasListed = j.wasListed || j.returns > 0
			}
		}
	}
	return jobs, nils
}

func requeuesById(h *History) map[string][]*Op {
	return groupBy(h.Of("queue.requeue"), func(op *Op) string { return op.Cmd[2] })
}

func checkQueue(h *History, r *Report) {
	jobs, nils := readJobs(h)
	requeues := requeuesById(h)
	for _, j := range jobs {
		if r.Expect("single", j.push != nil, 0, "nobody pushed %v", j); j.push == nil {
			continue
		}
		at, places := j.push.Got, len(j.lists)+j.inLedger
		if j.push.Refused() {
			r.Expect("refusals", places+len(j.pops) == 0 && !j.wasListed, at, "%v", j)
		} else if j.push.Done() {
			r.Expect("accounted", len(j.lists)+len(j.pops) > 0 || j.inLedger > 0, at, "lost %v", j)
		}
		if len(j.pops) == 0 {
			r.Expect("popped-once", places <= 1, at, "%v", j)
			continue
		}
		pop := j.pops[0]
		if len(pop.Cmd) > 3 && (pop.Cmd[0] == "LMOVE" || pop.Cmd[0] == "BLMOVE") {
			r.Expect("atomic", slices.Contains(j.lists, pop.Cmd[2]), pop.Got, "not where it was moved: %v", j)
			r.Expect("popped-once", len(j.pops) == 1 && places <= 1, pop.Got, "%v", j)
		} else {
			r.Expect("popped-once", len(j.pops) == 1 && len(j.lists) == 0 && j.inLedger <= 1, pop.Got, "%v", j)
			if pop.Got-pop.Sent > pop.LateAfter()+500*ms+pop.Blocks()+h.Lagged(pop.Sent, pop.Got) {
				r.Expect("late-reply", j.inLedger > 0, pop.Got, "answered after %v: %v", pop.Got-pop.Sent, j)
			}
		}
		for _, id := range j.undelivered {
			wasPutBack := slices.ContainsFunc(requeues[id], func(op *Op) bool { return !op.Refused() && op.Sent < pop.Got })
			r.Expect("undelivered", wasPutBack || j.returns > 0, pop.Got, "entry %s: %v", id, j)
		}
	}
	for _, entry := range h.Final("final.queue", "WB.UNCLAIMED")[hotList] {
		r.Expect("returned", list(entry)[4] != "undelivered" || h.Profile == "ledger", never, "%v has not gone back", entry)
	}
	checkFifo(jobs, nils, r)
}

// checkFifo needs, for each pop, every job that was certainly pushed before its own to have left by its reply.
func checkFifo(jobs map[string]*job, nils []*Op, r *Report) {
	var known []*job // Those whose time in the list is known
	for _, j := range jobs {
		if j.push != nil && j.push.Done() && !j.wasListed && (len(j.pops) == 1 || slices.Contains(j.lists, hotList)) {
			known = append(known, j)
		}
	}
	staysUntil := func(j *job) Time {
		if len(j.pops) == 0 {
			return never
		}
		return j.pops[0].Sent
	}
	slices.SortFunc(known, func(a, b *job) int { return cmp.Compare(a.push.Got, b.push.Got) })
	longest := slices.Clone(known) // Of the jobs up to each, the one that stayed latest
	for i := 1; i < len(known); i++ {
		if staysUntil(longest[i-1]) > staysUntil(known[i]) {
			longest[i] = longest[i-1]
		}
	}
	expectGone := func(pushedBefore Time, pop *Op) {
		if ahead := sort.Search(len(known), func(i int) bool { return known[i].push.Got >= pushedBefore }); ahead > 0 {
			r.Expect("fifo", staysUntil(longest[ahead-1]) <= pop.Got, pop.Got, "%v passed over %v", pop, longest[ahead-1])
		}
	}
	each(nils, func(pop *Op) { expectGone(pop.Sent, pop) })
	for _, j := range known {
		each(j.pops, func(pop *Op) { expectGone(j.push.Sent, pop) })
	}
}

func checkHotQueue(h *History, r *Report) {
	var waits []Time
	for _, op := range h.Of("queue.pop") {
		if !op.Done() {
			waits = append(waits, never)
		} else if op.Blocks() == 0 {
			waits = append(waits, op.Got-op.Sent-h.Lagged(op.Sent, op.Got))
		}
	}
	if slices.Sort(waits); h.Profile == "hot" {
		p99 := waits[len(waits)*99/100]
		r.Expect("hot-queue", p99 < sec, 0, "the p99 of %d pops is %v, with a failure counting as endless", len(waits), p99)
	}
}
