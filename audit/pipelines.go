package main

// Pipelines of appends: short, long, strict and held. The logs show which of their writes were applied.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// appends gives so many appends to this client's own logs, which have the given tags.
func (c *Client) appends(count int, tags ...string) (cmds [][]string) {
	for range count {
		cmds = append(cmds, c.Append(fmt.Sprintf("log{%s}%d", pick(c.Rand, tags), c.id)))
	}
	return cmds
}

var tagOfShard = words("b", "c", "a")

const pushIfWhole = "if #ARGV[1] ~= 3000000 then return redis.error_reply('GARBLED upload') end return redis.call('RPUSH', KEYS[1], ARGV[2])"

func pipelines(r *Run) {
	for mode, count := range map[string]int{"": 12, "go-redis": 6, "cluster": 4} {
		if mode == "cluster" && r.database != "" { // That address has only database 0.
			continue
		}
		r.Spawn(count, mode, func(c *Client) {
			c.Pipe("pipe.short", 0, c.appends(2+c.Intn(30), tagOfShard[c.Intn(shards):]...)...)
			c.Nap(100 * ms)
		})
	}
	r.Spawn(12, "", func(c *Client) {
		c.Pipe("pipe.strict", 0, append([][]string{words("WB.WRITES", "STRICT")}, c.appends(2+c.Intn(6), tagOfShard...)...)...)
	})
	r.Spawn(1, "", func(c *Client) { // The middle write is uploaded in fragments.
		cmds := c.appends(3, pick(c.Rand, tagOfShard))
		cmds[1] = words("EVAL", pushIfWhole, "1", cmds[1][1], padding, cmds[1][2])
		c.Hop().Pipe("pipe.upload", 0, cmds...)
		time.Sleep(sec)
	})
	r.Spawn(4, "", longPipeline)
	r.Spawn(4, "strict", longPipeline)
}

func longPipeline(c *Client) {
	c.Pipe("pipe.long", 3*ms, c.appends(2500, pick(c.Rand, tagOfShard))...)
	if time.Sleep(100 * ms); c.mode != "" {
		c.Close()
	}
}

// strictUsers never send WB.WRITES. The cluster file makes them strict.
func strictUsers(r *Run) {
	r.Spawn(4, "strict-user", longPipeline)
	r.Spawn(24, "strict-user", drippedPipeline)
	r.Spawn(48, "strict-user", pausedPipeline)
}

func held(r *Run) {
	r.Spawn(12, "hold", func(c *Client) {
		c.patience = 90 * sec
		c.Pipe("pipe.held", 0, c.appends(1+c.Intn(20), pick(c.Rand, tagOfShard))...)
	})
}

// longCut cuts ap off for most of the run, while `buffered` has it hold 300,000 writes, or 5,000 for each second of a long run.
func longCut(n Nemesis) {
	length := Time(n.seconds) * sec
	aftermath := max(8*sec, length/20)
	n.cutRegion("ap", length-aftermath-5*sec)
	time.Sleep(aftermath)
}

func buffered(r *Run) {
	for i := range 30 {
		r.SpawnAt(nodesOf("ap")[i%shards], "hold", func(c *Client) {
			time.Sleep(4 * sec)
			c.patience = Time(r.seconds) * sec
			c.Pipe("pipe.held", 0, c.appends(max(10_000, r.seconds*5000/30), tagOfShard[c.id%shards])...)
			await(c.patience, r.isOver.Load)
		})
	}
}

func checkHeld(h *History, r *Report) {
	for _, op := range h.Of("pipe.held") {
		if !op.Failed("UNSENT") && h.Profile != "full" && !h.WasDeaf(op) {
			r.Expect("held", op.Done() || h.MetDeadSocket(op), op.Got, "%v", op)
		}
	}
}

// errorWaits is the least time from a write's arrival to its error. errorTravels allows for that error's way to a busy recorder.
const errorWaits, errorTravels = 250 * ms, 250 * ms

// fencedUntil gives a time before which a failed write's error had not left its node.
func (h *History) fencedUntil(failed *Op) Time {
	return max(failed.Sent+errorWaits, failed.Got-errorTravels-h.Lagged(failed.Sent, failed.Got))
}

// holeCheck names the check that allows the op's pipeline no hole, if there is one.
func holeCheck(op *Op) string {
	slow := map[string]string{"pipe.long": "long-pipeline", "pipe.dripped": "slow-pipeline", "pipe.paused": "slow-pipeline", "pipe.forwarded": "slow-pipeline"}[op.Role]
	switch {
	case op.Role == "pipe.strict":
		return "strict"
	case slow == "":
		return "no-hole"
	case op.IsStrict():
		return slow
	}
	return ""
}

func checkPipelines(h *History, r *Report) {
	found := places(h)
	type lane struct {
		batch int
		key   string
	}
	for _, ops := range groupBy(h.Of("pipe."), func(op *Op) int { return op.Conn }) {
		checkFences(h, r, ops, found)
		lastApplied, firstMissing := map[string]*Op{}, map[lane]*Op{}
		for _, op := range ops {
			if appended(op) == nil {
				continue
			}
			e := appended(op)[0]
			scope, place := lane{op.Batch, e.key}, found[e]
			if op.IsStrict() {
				scope = lane{}
			} else if op.Role == "pipe.strict" {
				scope.key = ""
			}
			missing := firstMissing[scope]
			if place == nil {
				firstMissing[scope] = cmp.Or(missing, op)
				continue
			}
			if check := holeCheck(op); check != "" {
				r.Expect(check, missing == nil, op.Got, "%v was applied, and %v ahead of it was not", op, missing)
			}
			delete(firstMissing, scope)
			if before := lastApplied[e.key]; before != nil {
				r.Expect("pipe-order", found[appended(before)[0]][0] < place[0], op.Got, "%v stands before %v", op, before)
			}
			lastApplied[e.key] = op
		}
	}
}

// checkFences needs each write of one connection to fail if it came before the error of an earlier one to its slot had left.
// Such a refusal prolongs nothing. A write that got UNKNOWN has failed only if it was not applied.
func checkFences(h *History, r *Report, ops []*Op, found map[entry][]int) {
	causes, previous := map[string][]*Op{}, map[string]*Op{} // By log
	for i, op := range ops {
		if holeCheck(op) != "" {
			continue
		}
		e, left := appended(op)[0], op.Got
		if i+1 < len(ops) { // A write leaves between its own stamp and the next one's.
			left = min(left, ops[i+1].Sent)
		}
		causes[e.key] = slices.DeleteFunc(causes[e.key], func(cause *Op) bool { return left >= h.fencedUntil(cause) })
		if open := causes[e.key]; len(open) > 0 {
			hasFailed := slices.ContainsFunc(open, func(cause *Op) bool { return found[appended(cause)[0]] == nil })
			r.Expect("fence", !hasFailed || !op.Done() && found[e] == nil, op.Got, "%v has passed one of %d, from %v", op, len(open), open[0])
		}
		isRefusal := strings.Contains(op.Err, "an earlier write of this pipeline") || op.Failed("OOM") && previous[e.key] != nil && !previous[e.key].Done()
		if previous[e.key] = op; !op.Done() && !isRefusal {
			causes[e.key] = append(causes[e.key], op)
		}
	}
}
