package main

// Clients that keep copies under CLIENT TRACKING. Each counter is written for only a moment, so that no later change hides a missed invalidation.

import (
	"fmt"
	"slices"
)

// toldWithin is the second that a silent replica may cost, and time for a busy machine.
const toldWithin = 2500 * ms

func tracking(r *Run) {
	choose := func(c *Client, ago Time) string {
		return fmt.Sprint("tracked:", int((r.Now()-ago)/(400*ms)), pick(c.Rand, spreadTags))
	}
	r.Spawn(12, "", func(c *Client) {
		if c.Intn(3) == 0 {
			c.Multi("tracked.write", words("INCR", choose(c, 0)), words("INCR", choose(c, 0)))
		} else {
			c.Do("tracked.write", "INCR", choose(c, 0))
		}
	})
	for _, mode := range words("tracking", "broadcast") {
		r.Spawn(12, mode, func(c *Client) {
			if ago := between(c.Rand, 0, 600*ms); c.Intn(3) == 0 {
				c.Do("copy.read", "MGET", choose(c, ago), choose(c, ago))
			} else {
				c.Do("copy.read", "GET", choose(c, ago))
			}
			c.Nap(60 * ms)
		})
	}
}

// notePush records an invalidation. The record has it ahead of the reply that it came ahead of.
func (c *Client) notePush(link *conn, message push) {
	now := c.run.Now()
	c.run.Write(line{Op: &Op{Role: "copy.told", Client: c.id, Conn: link.id, Node: c.node, Mode: c.mode, Cmd: words("(push)"), Sent: now, Got: now, Reply: message[1]}})
}

func checkTracking(h *History, r *Report) {
	type change struct {
		to int
		by *Op
	}
	changes := map[string][]change{} // In the order of their replies
	for _, op := range h.Of("tracked.write") {
		cmds, replies := op.Steps()
		for i, cmd := range cmds {
			changes[cmd[1]] = append(changes[cmd[1]], change{number(replies[i]), op})
		}
	}
	for _, ops := range groupBy(h.Of("copy."), func(op *Op) int { return op.Conn }) {
		outdated := map[string][2]*Op{} // The read of each copy that will be out of date, and the write that makes it so
		for _, op := range ops {
			for key, pair := range outdated {
				since := &Op{Node: op.Node, Sent: max(pair[0].Got, pair[1].Got), Got: op.Sent}
				isTold := op.Role == "copy.told" && (op.Reply == nil || slices.Contains(list(op.Reply), any(key)))
				isLate := op.Role == "copy.read" && !op.Failed("BROKEN") && op.Sent-since.Sent > toldWithin+h.Lagged(since.Sent, op.Sent)+h.DeafFor(since)
				if isTold || isLate {
					r.Expect("tracking", isTold, since.Sent, "the copy of %s from %v was not invalidated after %v, by %v", key, pair[0], pair[1], op)
					delete(outdated, key)
				}
			}
			if op.Role != "copy.read" || !op.Done() {
				continue
			}
			keys, values := touched(op)
			for i, key := range keys {
				next := slices.IndexFunc(changes[key], func(it change) bool { return it.to > number(values[i]) })
				if _, isKnown := outdated[key]; next >= 0 && !isKnown {
					outdated[key] = [2]*Op{op, changes[key][next].by}
				}
			}
		}
	}
}

// DeafFor is how long the op's node may have been paused while it had the op.
func (h *History) DeafFor(op *Op) (total Time) {
	for _, f := range h.Faults {
		if f.Deaf && f.Struck(op.Node) {
			total += max(0, min(op.Got, f.End)-max(op.Sent, f.Begin))
		}
	}
	return total
}
