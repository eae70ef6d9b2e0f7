package main

// Pipelines of appends: short, long, strict and held. The logs show which of their writes were applied.

import (
	"fmt"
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
	r.Spawn(12, "", func(c *Client) {
		c.Pipe("pipe.short", 0, c.appends(2+c.Intn(30), tagOfShard[c.Intn(shards):]...)...)
		c.Nap(100 * ms)
	})
	r.Spawn(12, "", func(c *Client) {
		c.Pipe("pipe.strict", 0, append([][]string{words("WB.WRITES", "STRICT")}, c.appends(2+c.Intn(6), tagOfShard...)...)...)
	})
	r.Spawn(1, "", func(c *Client) { // The middle write is uploaded in fragments.
		cmds := c.appends(3, pick(c.Rand, tagOfShard))
		cmds[1] = words("EVAL", pushIfWhole, "1", cmds[1][1], padding, cmds[1][2])
		c.Hop().Pipe("pipe.upload", 0, cmds...)
		time.Sleep(sec)
	})
	r.Spawn(4, "", func(c *Client) {
		c.Pipe("pipe.long", 3*ms, c.appends(2500, pick(c.Rand, tagOfShard))...)
		time.Sleep(100 * ms)
	})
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

// mayEndAt says whether a node may take so long a pause ahead of this write for the end of its pipeline.
func (c *cutShort) mayEndAt(op *Op, pause Time) bool {
	failed := c.failures[op.Slot()]
	if failed == nil || !c.hasPipelined {
		return pause >= 20*ms
	}
	age := op.Got - failed.Sent
	return age >= refusalsLastAtLeast && pause >= 500*ms || age >= refusalsInsistUntil && pause >= 20*ms
}

func checkPipelines(h *History, r *Report) {
	found := places(h)
	type lane struct {
		group int
		key   string
	}
	lastApplied := map[lane]*Op{}  // By connection and log
	firstMissing := map[lane]*Op{} // By pipeline, and unless that is strict by log
	for _, ops := range groupBy(h.Of("pipe."), func(op *Op) int { return op.Client }) {
		var past cutShort
		for i, op := range ops {
			if i > 0 && op.Conn != ops[i-1].Conn {
				past = cutShort{}
			} else if i > 0 {
				past.note(ops[i-1])
			}
			if appended(op) == nil {
				continue
			}
			e := appended(op)[0]
			check, scope, place := "no-hole", lane{op.Batch, e.key}, found[e]
			if op.Role == "pipe.strict" {
				check, scope = "strict", lane{op.Batch, ""}
			} else if op.Role == "pipe.dripped" || op.Role == "pipe.paused" || op.Role == "pipe.redirected" {
				check = "slow-pipeline"
			} else if op.Role == "pipe.long" {
				check = "long-pipeline"
				// A write leaves between its own stamp and the next one's, so this bounds the pause ahead of it.
				if past.mayEndAt(op, ops[min(i+1, len(ops)-1)].Sent-ops[max(i-1, 0)].Sent) {
					delete(firstMissing, scope)
				}
			}
			missing := firstMissing[scope]
			if place == nil {
				if missing == nil {
					firstMissing[scope] = op
				}
				continue
			}
			r.Expect(check, missing == nil, op.Got, "%v was applied, and %v ahead of it was not", op, missing)
			delete(firstMissing, scope)
			if before := lastApplied[lane{op.Conn, e.key}]; before != nil {
				r.Expect("pipe-order", found[appended(before)[0]][0] < place[0], op.Got, "%v stands before %v", op, before)
			}
			lastApplied[lane{op.Conn, e.key}] = op
		}
	}
}
