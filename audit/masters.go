package main

// Cluster clients that ask every master for its keys, with KEYS or SCAN, and add up the answers.

import (
	"fmt"
	"slices"
	"time"
)

// clusterScans needs the keys that `scans` writes. Some of its clients read the masters before each round.
// Some do so only when a connection fails, as stock clients do by default. The others use any list that they have ever read.
func clusterScans(r *Run) {
	for _, home := range r.Nodes() {
		var lists [][]string
		r.SpawnAt(home, "cluster", func(c *Client) {
			c.node = home
			if masters := c.masters(); masters != nil && !slices.ContainsFunc(lists, func(old []string) bool { return slices.Equal(old, masters) }) {
				lists = append(lists, masters)
			}
			if lists != nil {
				c.askMasters(pick(c.Rand, lists))
			}
			c.Nap(sec)
		})
	}
	for i, home := range slices.Concat(r.Nodes(), r.Nodes()) {
		var masters []string
		r.SpawnAt(home, "cluster", func(c *Client) {
			if masters == nil || i < len(r.Nodes()) {
				c.node = pick(c.Rand, nodesOf(regionOf(home)))
				masters = c.masters()
			}
			if failed := c.askMasters(masters); failed != nil && failed.Failed("BROKEN", "UNSENT") {
				masters = nil
				time.Sleep(sec)
			}
			c.Nap(sec)
		})
	}
}

// masters gives the nodes that CLUSTER SLOTS names, unless some slot has none.
func (c *Client) masters() (names []string) {
	covered := 0
	for _, span := range list(c.Do("masters.list", "CLUSTER", "SLOTS").Reply) {
		covered += number(list(span)[1]) - number(list(span)[0]) + 1
		master := list(list(span)[2])
		for name, node := range c.run.addrs {
			if node.ClusterAddr == fmt.Sprint(master[0], ":", master[1]) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	if covered < 16384 {
		return nil
	}
	return names
}

// askMasters makes one round. It stops only at an op that fails, and returns that.
func (c *Client) askMasters(masters []string) *Op {
	role, usesScan := "round.first", c.Intn(2) == 0
	for _, c.node = range masters {
		for cursor := "0"; ; {
			cmd := words("KEYS", "scanned:*")
			if usesScan {
				cmd = words("SCAN", cursor, "MATCH", "scanned:*", "COUNT", "500")
			}
			op := c.Do(role, cmd...)
			if role = "round.next"; !op.Done() {
				return op
			}
			if usesScan {
				cursor = text(list(op.Reply)[0])
			}
			if cursor == "0" {
				break
			}
		}
	}
	return nil
}

// outageAndAftermath lets a node be away for long enough to leave the lists of masters, and then lets those lists grow old.
func outageAndAftermath(n Nemesis) {
	node := n.node()
	n.during(Fault{Kind: "kill-node", Detail: node, Nodes: words(node), Deaf: true, Mild: true}, 10*sec,
		func() { n.order("kill", node) }, func() { n.start(node) })
	time.Sleep(38 * sec)
}

func checkClusterScans(h *History, r *Report) {
	rounds := map[int]int{}
	byRound := groupBy(h.Of("round."), func(op *Op) [2]int {
		if op.Role == "round.first" {
			rounds[op.Client]++
		}
		return [2]int{op.Client, rounds[op.Client]}
	})
	for _, ops := range byRound {
		if slices.ContainsFunc(ops, func(op *Op) bool { return !op.Done() }) {
			continue
		}
		found, asked := map[any]bool{}, []string{}
		for _, op := range ops {
			keys := list(op.Reply)
			if op.Cmd[0] == "SCAN" {
				keys = list(keys[1])
			}
			each(keys, func(key any) { found[key] = true })
			asked = append(asked, op.Node)
		}
		r.Expect("cluster-scan", len(found) == scanned, ops[len(ops)-1].Got, "%s at %v from %.2f s gave %d of %d keys, and no error",
			ops[0].Cmd[0], slices.Compact(asked), ops[0].Sent.Seconds(), len(found), scanned)
	}
}
