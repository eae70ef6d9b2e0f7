package main

// When lives end: how long a key has left after the faults, and what commands find just after its time is up.

import (
	"fmt"
	"strings"
	"syscall"
	"time"
)

// lives begins long ones at every node, even at one that is frozen, and reads at the end what they have left.
// It also lets short ones run out, and then uses their keys at once.
func lives(r *Run) {
	r.Probe(300*ms, func(c *Client) {
		key := "aged:" + c.Unique()
		c.Do("age.set", "SET", key, "1", "PX", "3600000")
		r.AtEnd("age.left", "PTTL", key)
	})
	r.Spawn(48, "", func(c *Client) {
		key, length := "due:"+c.Unique(), pick(c.Rand, []Time{20 * ms, 300 * ms, sec})
		begun := c.Multi("due.begin", words("RPUSH", key, "old"), words("PEXPIRE", key, fmt.Sprint(int(length/ms))))
		if !begun.Done() {
			return
		}
		time.Sleep(begun.Got + length + rounding - r.Now())
		use := pick(c.Rand, [][]string{words("LLEN", key), words("LPOP", key), words("RPUSH", key, "new")})
		if c.Hop(); c.Intn(2) == 0 {
			c.Do("due.alone", use...)
		} else {
			c.Pipe("due.piped", 0, words("SET", "{a}beside", "1"), use, words("SET", "{b}beside", "1"))
		}
		c.Close()
	})
}

// rounding allows for expiries that are in whole milliseconds, and for the clock error.
const rounding = 5 * ms

// timeLeftSlack is how far PTTL may be off. A node's clock strays by less, and an ordinary commit takes longer.
const timeLeftSlack = 60 * ms

func checkLives(h *History, r *Report) {
	byKey := func(op *Op) string { return op.Cmd[1] }
	sets := groupBy(h.Of("age.set"), byKey)
	for _, read := range h.Of("age.left") {
		set, left := sets[byKey(read)][0], Time(number(read.Reply))*ms
		if !read.Done() || !set.Done() && left < 0 {
			continue
		}
		short := set.Sent + life(set) - read.Got - left
		r.Expect("time-left", short <= timeLeftSlack, set.Got, "%v is %v short for %v", read, short, set)
		if long := read.Sent + left - set.Got - life(set); set.Done() {
			r.Expect("time-added", long <= timeLeftSlack, set.Got, "%v is %v long for %v", read, long, set)
		}
	}
	begun := groupBy(h.Of("due.begin"), func(op *Op) string { return op.Cmd[3] })
	for _, op := range h.Of("due.alone", "due.piped") {
		if begin := begun[byKey(op)]; begin != nil && op.Done() {
			check := map[string]string{"due.alone": "ended", "due.piped": "ended-piped"}[op.Role]
			expected := map[string]any{"LLEN": "0", "LPOP": nil, "RPUSH": "1"}[op.Cmd[0]]
			r.Expect(check, op.Reply == expected, op.Got, "%v finds the list of %v", op, begin[0])
		}
	}
}

// starve lets every node run for only a tenth of the time, each at its own moments.
func starve(n Nemesis) {
	n.during(Fault{Kind: "stall-all", Nodes: n.Nodes(), Deaf: true}, 0, func() { n.starve(4*sec + n.length()) }, func() {})
}

func (n Nemesis) starve(length Time) {
	end := n.Now() + length
	var starvers []fault
	for _, node := range n.Nodes() {
		starvers = append(starvers, func(n Nemesis) {
			for n.Now() < end {
				pause := between(n.dice, 20*ms, 300*ms)
				n.Signal(node, syscall.SIGSTOP)
				time.Sleep(pause)
				n.Signal(node, syscall.SIGCONT)
				time.Sleep(pause / 9)
			}
		})
	}
	n.spread(0, starvers)
}

// slowStart starts every node anew, and starves them as they find the time.
func slowStart(n Nemesis) {
	n.during(Fault{Kind: "kill-all", Nodes: n.Nodes(), Deaf: true}, sec, func() { n.order("kill", "all") }, func() {
		n.spread(0, []fault{func(n Nemesis) { n.start("all") }, func(n Nemesis) { time.Sleep(50 * ms); n.starve(6 * sec) }})
	})
}

// wakeWithoutMajority wakes a frozen region while two others are down, and restarts it before they are back.
func wakeWithoutMajority(n Nemesis) {
	r := n.someRegions()
	kill := func(regions []string, length Time) fault {
		return func(n Nemesis) {
			n.during(Fault{Kind: "kill-region", Detail: strings.Join(regions, " "), Nodes: nodesOf(regions...), Deaf: true}, length,
				func() { each(regions, func(region string) { n.order("kill", region) }) }, func() { each(regions, n.start) })
		}
	}
	n.spread(0, []fault{kill(r[1:3], 10*sec), func(n Nemesis) {
		n.freeze(Fault{Kind: "freeze-region", Detail: r[0], Nodes: nodesOf(r[0])}, 5*sec)
		kill(r[:1], 0)(n)
	}})
}
