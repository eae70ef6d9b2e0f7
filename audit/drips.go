package main

// Pipelines that come slowly or behind a redirect, and held writes that have yet to be sent.

import (
	"fmt"
	"slices"
	"time"
)

// drips sends pipelines whose writes come one by one, and pipelines that pause for longer than a node refuses them.
// Neither client looks at a reply until it has sent everything.
func drips(r *Run) {
	r.Spawn(24, "", func(c *Client) {
		c.Pipe("pipe.dripped", 400*ms, c.appends(12, tagOfShard[c.Intn(shards):]...)...)
		c.Close()
	})
	r.Spawn(48, "", func(c *Client) {
		c.Nap(12 * sec)
		tag := pick(c.Rand, tagOfShard)
		c.Pipe("pipe.short", 0, c.appends(2, tag)...)
		c.Pipe("pipe.paused", 12*sec, c.appends(2, tag)...)
		c.Close()
	})
}

// checkRepeats needs a pipeline whose first reply is TRYAGAIN to be safe to send again, as go-redis does.
func checkRepeats(h *History, r *Report) {
	for _, ops := range groupBy(h.Of("pipe.short", "pipe.dripped"), func(op *Op) int { return op.Batch }) {
		if check := map[string]string{"pipe.short": "repeatable", "pipe.dripped": "slow-repeatable"}[ops[0].Role]; ops[0].Failed("TRYAGAIN") {
			applied := slices.IndexFunc(ops, (*Op).Done)
			r.Expect(check, applied < 0, ops[0].Got, "%v began a pipeline with %v", ops[0], ops[max(applied, 0)])
		}
	}
}

// once gives an append to this client's own log, under WB.ONCE.
func (c *Client) once(tag string) []string {
	return append(words("WB.ONCE", fmt.Sprintf("{%s}%s", tag, c.Unique())), c.appends(1, tag)[0]...)
}

// redirected get a MOVED for a slot, and go on to send that slot what is never redirected.
// Some pause between their writes. The others keep a write to the node's own shard in flight, as a shared connection does.
func redirected(r *Run) {
	r.Spawn(24, "cluster", func(c *Client) {
		near, far := tagOfShard[shardOf(c.node)], tagOfShard[(shardOf(c.node)+1)%shards]
		c.Pipe("redirect", 0, c.appends(2, near)...)
		cmds := [][]string{words("SET", "{"+far+"}moved", "1")}
		if c.Intn(2) == 0 {
			for range 60 {
				cmds = append(cmds, c.once(far))
			}
			c.Pipe("pipe.redirected", 40*ms, cmds...)
		} else {
			for range 500 {
				cmds = append(cmds, c.once(far), c.appends(1, near)[0])
			}
			c.Pipe("redirect", 4*ms, cmds...)
		}
		c.Close()
	})
}

// checkRedirects allows the refusals behind a MOVED their second, and one more for a busy machine.
func checkRedirects(h *History, r *Report) {
	moved := map[int]*Op{}
	for _, op := range h.Of("redirect") {
		if op.Failed("MOVED") {
			moved[op.Conn] = op
		} else if last := moved[op.Conn]; last != nil && op.Sent > last.Got+2*sec {
			r.Expect("redirect", !op.IsBehindFailure(), op.Got, "%v is still refused for %v", op, last)
		}
	}
}

func heldOnce(r *Run) {
	r.Spawn(24, "hold", func(c *Client) {
		c.patience = 90 * sec
		c.Do("pipe.held", c.once(pick(c.Rand, tagOfShard))...)
		c.Nap(3 * sec) // So that some are sent to a node that already knows that it is cut off.
	})
}

// jumpInCut has the monotonic clocks of a region jump while it is cut off, and so holds writes that it cannot send.
func jumpInCut(by Time) fault {
	return func(n Nemesis) {
		region := pick(n.dice, regions)
		together(func(n Nemesis) { n.cutRegion(region, 8*sec) }, func(n Nemesis) {
			time.Sleep(4 * sec)
			n.during(Fault{Kind: "jump-mono", Detail: fmt.Sprint(region, " by ", by), Nodes: nodesOf(region)}, 0,
				func() { n.shift(nodesOf(region), 0, by) }, func() {})
		})(n)
	}
}

// lineMover keeps moving the slot of `waitingLine`, so that timeouts pass just after a hand-over.
func lineMover(r *Run) {
	const slot = 15495
	r.Spawn(1, "", func(c *Client) {
		for from := range shards {
			if slices.Contains(slotsIn(c.shardStatus(from)["owns"]), slot) {
				c.Do("move", "WB.MOVE", "START", fmt.Sprint(from), fmt.Sprint((from+1)%shards), fmt.Sprint(slot))
			}
		}
		c.Nap(3 * sec)
	})
}
