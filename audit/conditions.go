package main

// Writes that depend on what they find: those that change nothing and so are answered as reads, SET IFEQ, and turns at WATCH.

import (
	"fmt"
	"slices"
	"strings"
)

// In a scene, one node gets a write that changes nothing until it answers that as a read. Then another node, "there", gives it something to change.
// Each step is "node command => reply", and K is a new key.
var scenes = [][]string{
	{"here LPOP K => <nil>", "here LPOP K => <nil>", "there RPUSH K a => 1", "here LPOP K => a", "there LPOP K => <nil>"},
	{"here SPOP K => <nil>", "here SPOP K => <nil>", "there SADD K a => 1", "here SPOP K => a", "there SCARD K => 0"},
	{"there SET K a => OK", "here SET K b NX => <nil>", "here SET K b NX => <nil>", "there DEL K => 1", "here SET K b NX => OK", "there GETDEL K => b"},
	{"there SET K a => OK", "here SET K c IFEQ b => <nil>", "here SET K c IFEQ b => <nil>", "there SET K b IFEQ a => OK", "here SET K c IFEQ b => OK", "there DELEX K IFEQ c => 1"},
}

func sceneStep(step, key string) (place string, cmd []string, reply string) {
	request, reply, _ := strings.Cut(step, " => ")
	fields := strings.Fields(request)
	fields[2] = key
	return fields[0], fields[1:], reply
}

func idleWrites(r *Run) {
	r.Spawn(48, "", func(c *Client) {
		which, key := c.Intn(len(scenes)), "idle:"+c.Unique()+pick(c.Rand, spreadTags)
		nodes := map[string]string{"here": c.Hop().node, "there": c.Hop().node}
		for _, step := range scenes[which] {
			place, cmd, _ := sceneStep(step, key)
			if c.node = nodes[place]; !c.Do(fmt.Sprint("idle.", which), cmd...).Done() {
				return
			}
		}
	})
}

func checkIdleWrites(h *History, r *Report) {
	for key, ops := range groupBy(h.Of("idle."), firstKey) {
		for i, op := range ops {
			_, _, reply := sceneStep(scenes[number(strings.TrimPrefix(op.Role, "idle."))][i], key)
			r.Expect("idle-write", !op.Done() || fmt.Sprint(op.Reply) == reply, op.Got, "the last of %v should answer %s", ops[:i+1], reply)
		}
	}
}

func firstKey(op *Op) string { return op.Cmd[1] }

// swaps count up with SET IFEQ. A value is its number, a colon and a unique word.
func swaps(r *Run) {
	keys := trio("swap")
	for _, key := range keys {
		r.setUp("begin.swap", [][]string{words("SET", key, "0:first", "NX")})
		r.AtEnd("swap", "GET", key)
	}
	r.Spawn(12, "", func(c *Client) {
		if read := c.Hop().Do("swap", "GET", pick(c.Rand, keys)); read.Done() {
			c.Do("swap", "SET", read.Cmd[1], fmt.Sprint(swapNumber(read.Reply)+1, ":", c.Unique()), "IFEQ", text(read.Reply))
		}
		c.Nap(50 * ms)
	})
}

func swapNumber(value any) int { n, _, _ := strings.Cut(text(value), ":"); return number(n) }

func checkSwaps(h *History, r *Report) {
	for _, ops := range groupBy(h.Of("swap", "again.swap"), firstKey) {
		tries := groupBy(slices.DeleteFunc(slices.Clone(ops), func(op *Op) bool { return !op.IsWrite() || op.Refused() || op.ChangedNothing() }),
			func(op *Op) int { return swapNumber(op.Cmd[2]) })
		values, known := map[int]string{}, map[int]*Op{} // For each number, its value and the first op to show it
		for _, op := range ops {
			value := text(op.Reply)
			if op.IsWrite() {
				value = op.Cmd[2]
			}
			n := swapNumber(value)
			if op.ChangedNothing() {
				r.Expect("swap", slices.ContainsFunc(tries[n], func(try *Op) bool { return try.Sent < op.Got }), op.Got, "%v had no rival", op)
			} else if op.Done() {
				if known[n] == nil {
					values[n], known[n] = value, op
				}
				wasSet := value == "0:first" || slices.ContainsFunc(tries[n], func(try *Op) bool { return try.Cmd[2] == value })
				r.Expect("swap", wasSet && values[n] == value, op.Got, "%v, beside %v and after %v", op, known[n], tries[n])
				r.Expect("swap", known[n+1] == nil || known[n+1].Got >= op.Sent, op.Got, "%v, after %v", op, known[n+1])
			}
		}
	}
}

// turns has every node compete for one key under WATCH, with no pause.
func turns(r *Run) {
	r.Spawn(12, "", func(c *Client) {
		if c.Do("turn.watch", "WATCH", "turn").Done() {
			c.Multi("turn.take", words("SET", "turn", c.Unique()))
		}
	})
}

func checkTurns(h *History, r *Report) {
	tries := h.Of("turn.take")
	wins := slices.DeleteFunc(slices.Clone(tries), func(op *Op) bool { return op.Reply == nil })
	region := func(op *Op) string { return regionOf(op.Node) }
	for name, its := range groupBy(tries, region) {
		won := len(groupBy(wins, region)[name])
		r.Expect("fair-watch", won > 0 && 2*len(regions)*won >= len(wins), never, "%s won %d of its %d tries, and all regions %d", name, won, len(its), len(wins))
	}
}
