package main

// Pipelines that come slowly or to the wrong master, and held writes that have yet to be sent.

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// drips sends pipelines whose writes come one by one, and pipelines that pause for 12 s.
// Neither client looks at a reply until it has sent everything.
func drips(r *Run) {
	each(words("", "strict", "go-redis"), func(mode string) { r.Spawn(24, mode, drippedPipeline) })
	each(words("", "strict"), func(mode string) { r.Spawn(48, mode, pausedPipeline) })
}

func drippedPipeline(c *Client) {
	c.Pipe("pipe.dripped", 400*ms, c.appends(12, tagOfShard[c.Intn(shards):]...)...)
	c.Close()
}

func pausedPipeline(c *Client) {
	c.Nap(12 * sec)
	tag := pick(c.Rand, tagOfShard)
	c.Pipe("pipe.short", 0, c.appends(2, tag)...)
	c.Pipe("pipe.paused", 12*sec, c.appends(2, tag)...)
	c.Close()
}

// checkRepeats needs a pipeline to be safe to send again if go-redis would do so: if its first reply is TRYAGAIN and a space.
func checkRepeats(h *History, r *Report) {
	for _, ops := range groupBy(h.Of("pipe.short", "pipe.dripped"), func(op *Op) int { return op.Batch }) {
		if check := map[string]string{"pipe.short": "repeatable", "pipe.dripped": "slow-repeatable"}[ops[0].Role]; ops[0].Mode == "go-redis" && ops[0].Failed("TRYAGAIN") {
			applied := slices.IndexFunc(ops, func(op *Op) bool { return !op.Refused() })
			r.Expect(check, applied < 0 || !strings.HasPrefix(ops[0].Err, "TRYAGAIN "), ops[0].Got, "%v began a pipeline with %v", ops[0], ops[max(applied, 0)])
		}
	}
}

// once gives an append to this client's own log, under WB.ONCE.
func (c *Client) once(tag string) []string {
	return append(words("WB.ONCE", fmt.Sprintf("{%s}%s", tag, c.Unique())), c.appends(1, tag)[0]...)
}

// misdirected write to a slot of another master, where Redis Cluster would answer MOVED.
// Some pause between their writes. The others keep a write to the node's own shard in flight, as a shared connection does.
func misdirected(r *Run) {
	r.Spawn(24, "cluster", func(c *Client) {
		near, far := tagOfShard[shardOf(c.node)], tagOfShard[(shardOf(c.node)+1)%shards]
		c.Pipe("pipe.short", 0, c.appends(2, near)...)
		cmds := c.appends(1, far)
		if c.Intn(2) == 0 {
			for range 60 {
				cmds = append(cmds, c.once(far))
			}
			c.Pipe("pipe.forwarded", 40*ms, cmds...)
		} else {
			for range 500 {
				cmds = append(cmds, c.once(far), c.appends(1, near)[0])
			}
			c.Pipe("pipe.forwarded", 4*ms, cmds...)
		}
		c.Close()
	})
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
