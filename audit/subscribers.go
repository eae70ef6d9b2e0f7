package main

// Subscribers that do their worst to one node, and other clients that must not notice.

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// floodChannel is long, so that it is costly to try against the patterns of `greedySubscribers`.
var floodChannel = "flood:" + strings.Repeat("a", 200)

// neighbours use every node. Their writes add data, so a shard that is full refuses them.
func neighbours(r *Run) {
	r.Spawn(24, "", func(c *Client) {
		key := fmt.Sprintf("{%s}neighbour", pick(c.Rand, tagOfShard))
		c.Do("neighbour", pick(c.Rand, [][]string{words("SET", key, "1"), words("GET", key), words("PUBLISH", floodChannel, "1"), words("PING")})...)
		c.Nap(20 * ms)
	})
}

// deafSubscribers read nothing while 80 MB are published to them. Then they read what was kept for them.
func deafSubscribers(n Nemesis) {
	published := make(chan bool)
	go func() {
		defer close(published)
		time.Sleep(sec)
		c := n.NewClient(n.Nodes()[0])
		defer c.Close()
		c.Pipe("neighbour.flood", 15*ms, slices.Repeat([][]string{words("PUBLISH", floodChannel, bulk)}, 800)...)
	}()
	n.misbehave("deaf-subscribers", 50, 16*sec, func(c *Client, link *conn, _ time.Time) {
		link.Write(encode(nil, words("SUBSCRIBE", floodChannel)))
		<-published
		n.measure("size.backlog", c.node, func() int {
			link.SetReadDeadline(time.Now().Add(5 * sec))
			kept, _ := io.Copy(io.Discard, link.input)
			return int(kept)
		})
	})
}

// greedySubscribers keep adding long channels, and patterns that are slow to match, far past any limit. Some drop them all and begin again.
func greedySubscribers(n Nemesis) {
	n.misbehave("greedy-subscribers", 20, 10*sec, func(c *Client, link *conn, until time.Time) {
		go io.Copy(io.Discard, link.input)
		for ; time.Now().Before(until); time.Sleep(50 * ms) {
			channels, patterns := words("SUBSCRIBE"), words("PSUBSCRIBE")
			for range 50 {
				channels = append(channels, c.Unique()+strings.Repeat("c", 4000))
				patterns = append(patterns, strings.Repeat("*a", 20)+"*"+strings.Repeat("?", 100)+c.Unique())
			}
			output := encode(encode(nil, channels), patterns)
			if c.id%4 == 0 && c.Intn(10) == 0 {
				output = encode(encode(output, words("UNSUBSCRIBE")), words("PUNSUBSCRIBE"))
			}
			link.Write(output)
		}
	})
}

// mostBacklog is a subscriber's limit, and what the kernel may hold at both ends of its socket.
const mostBacklog = (32 + 16) * mib

// checkNeighbours judges the commands that met such subscribers, or came within 2 s after them.
func checkNeighbours(h *History, r *Report) {
	for _, op := range h.Of("neighbour", "pub") {
		if slices.ContainsFunc(h.Faults, func(f *Fault) bool {
			return strings.HasSuffix(f.Kind, "-subscribers") && f.During(op.Sent-2*sec, op.Got)
		}) {
			r.Expect("unharmed", op.Done(), op.Got, "%v", op)
			if op.Cmd[0] == "PING" {
				r.Expect("unharmed", op.Got-op.Sent-h.Lagged(op.Sent, op.Got) <= sec, op.Got, "%v found its node frozen", op)
			}
		}
	}
	for _, op := range h.Of("size.backlog") {
		r.Expect("client-memory", number(op.Reply) <= mostBacklog, op.Got, "%s kept %d MiB for one subscriber", op.Node, number(op.Reply)/mib)
	}
}
