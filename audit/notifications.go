package main

// Keyspace notifications of keys that are each set once, alone or across shards, and then expire.

import (
	"fmt"
	"strings"
	"time"
)

const keyspaceChannel = "__keyspace@0__:"

func notifications(r *Run) {
	r.setUp("begin.noted", [][]string{words("CONFIG", "SET", "notify-keyspace-events", "K$x")})
	r.Spawn(12, "", func(c *Client) {
		set := func() []string {
			return words("SET", "noted:"+c.Unique()+pick(c.Rand, spreadTags), "1", "PX", fmt.Sprint(20+c.Intn(900)))
		}
		c.Do("noted", pick(c.Rand, [][]string{set(), set(), multi(set(), set()), multi(set(), words("WB.DONE", "{q}nothing", "1"))})...)
	})
	r.Spawn(12, "", func(c *Client) { c.subscribe("notice", keyspaceChannel+"noted:*", time.Hour) })
}

func checkNotifications(h *History, r *Report) {
	writes := h.Of("noted")
	for _, ops := range groupBy(h.Of("notice."), func(op *Op) int { return op.Conn }) {
		start, end, events := ops[0], ops[len(ops)-1], map[string]string{}
		for _, op := range ops {
			if message := list(op.Reply); op.Role == "notice.message" {
				events[strings.TrimPrefix(text(message[2]), keyspaceChannel)] += text(message[3]) + ";"
			}
		}
		// A subscriber that was disconnected must have what came long before, unless a fault may have held that back.
		isOwed := func(write *Op, at Time) bool {
			return at < end.Got-3*sec && (end.Role == "notice.stayed" || !h.mayBeLate(&Op{Sent: write.Sent, Got: at + 2*sec}, anyShard, start.Node))
		}
		for _, write := range writes {
			cmds, _ := write.Steps()
			for _, cmd := range cmds {
				if cmd[0] != "SET" || !start.Done() {
					continue
				}
				got, isAfter, isRight := events[cmd[1]], write.Sent > start.Got, false
				switch got {
				case "":
					isRight = !write.Done() || !isAfter || !isOwed(write, write.Got)
				case "set;":
					isRight = !write.Done() || !isOwed(write, write.Got+Time(number(cmd[4]))*ms)
				case "expired;":
					// It is disconnected in place of a `set` that comes late.
					isRight = !isAfter || end.Role != "notice.stayed" && h.mayBeLate(write, anyShard, start.Node)
				case "set;expired;":
					isRight = true
				}
				if got != "" || !isRight {
					r.Expect("notified", isRight && !write.Refused(), write.Got, "the subscriber of %v got %q for %s of %v", start, got, cmd[1], write)
				}
			}
		}
	}
}
