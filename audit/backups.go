package main

// Backups that are taken under faults. Each is restored into a lone node, whose logs are then read into the record.

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// restoredNode is the lone node's name among the addresses. Its ports are those after the cluster's.
const restoredNode = "restored-0"

var restoring sync.Mutex

func backedUpLog(tag string) string { return "log{" + tag + "}backup" }

func backedUpWrites(r *Run) {
	r.Spawn(12, "", func(c *Client) {
		c.Do("backup.write", c.Append(backedUpLog(pick(c.Rand, tagOfShard)))...)
		c.Nap(100 * ms)
	})
	r.Spawn(6, "", func(c *Client) { c.Multi("alike", countUp(trio("backed-up"))...) })
}

func backups(r *Run) {
	backedUpWrites(r)
	r.Spawn(2, "", func(c *Client) {
		c.Hop().backUp()
		c.Nap(sec)
	})
}

// backUpAtWaking starts a backup in a frozen region just before it wakes, like a timer that fell due meanwhile.
func backUpAtWaking(n Nemesis) {
	region, nodes := n.target("region")
	c, done := n.NewClient(pick(n.dice, nodes)), make(chan bool)
	time.AfterFunc(8700*ms, func() { c.backUp(); close(done) })
	n.freeze(Fault{Kind: "freeze-region", Detail: region, Nodes: nodes, Mild: true}, 9*sec)
	<-done
}

// backUp takes a backup on the client's node. It may fail, but one that reports success must be restorable.
func (c *Client) backUp() {
	r, dir := c.run, must(os.MkdirTemp(c.run.dir, "backup-"))
	defer os.RemoveAll(dir)
	op := &Op{Role: "backup.take", Client: c.id, Node: c.node, Cmd: words("(backup)"), Sent: r.Now()}
	output, err := r.waybill("backup", "--config", r.dir+"/cluster/cluster.toml", "--name", c.node, "--to", dir+"/backup")
	if op.Got, op.Reply = r.Now(), strings.TrimSpace(string(output)); err != nil {
		op.Reply, op.Err = nil, "UNSENT "+text(op.Reply)
	}
	if r.Write(line{Op: op}); op.Done() {
		err := c.readRestored(dir, "--from", dir+"/backup")
		r.Saw("backup", err == nil, "%v cannot be read: %v", op, err)
	}
}

func (c *Client) readRestored(dir string, source ...string) error {
	restoring.Lock()
	defer restoring.Unlock()
	r, config := c.run, dir+"/cluster.toml"
	must(0, os.WriteFile(config, fmt.Appendf(nil, `cluster = "restored"
[[node]]
name = "n"
region = "r"
data = "data"
shards = [%s]
client = "127.0.0.1:%d"
peer = "127.0.0.1:%d"
http = "127.0.0.1:%d"
`, strings.Join(words("0", "1", "2", "3")[:1+c.Intn(4)], ", "), r.sparePort, r.sparePort+1, r.sparePort+2), 0o644))
	if output, err := r.waybill(append(words("restore", "--config", config, "--name", "n"), source...)...); err != nil {
		return fmt.Errorf("%v: %s", err, output)
	}
	node := exec.Command(program(), "node", "--config", config, "--name", "n")
	must(0, node.Start())
	atExit(func() { node.Process.Kill() })
	defer func() { c.Reset(); node.Process.Kill(); node.Wait() }()
	c.node = restoredNode
	for _, tag := range tagOfShard {
		if op := c.insist("backup.read", "LRANGE", backedUpLog(tag), "0", "-1"); !op.Done() {
			return fmt.Errorf("%v", op)
		}
	}
	if op := c.insist("alike", append(words("MGET"), trio("backed-up")...)...); !op.Done() {
		return fmt.Errorf("%v", op)
	}
	return nil
}

// checkBackups needs a backup to hold each write that was acknowledged before it began, or before a write that it holds was sent.
func checkBackups(h *History, r *Report) {
	writes, taken, contents := h.Of("backup.write"), map[int]*Op{}, map[*Op]map[string][]any{}
	for _, op := range h.Of("backup.take", "backup.read") {
		if op.Role == "backup.take" {
			taken[op.Client], contents[op] = op, map[string][]any{}
		} else if op.Done() && taken[op.Client] != nil {
			contents[taken[op.Client]][op.Cmd[1]] = append([]any{}, list(op.Reply)...)
		}
	}
	for backup, logs := range contents {
		place, covers := map[any]int{}, backup.Sent
		for _, items := range logs {
			for i, item := range items {
				place[item] = i + 1
			}
		}
		for _, write := range writes {
			if place[write.Cmd[2]] > 0 {
				covers = max(covers, write.Sent)
			}
		}
		missing := slices.DeleteFunc(slices.Clone(writes), func(write *Op) bool {
			return !write.Done() || write.Got >= covers || logs[write.Cmd[1]] == nil || place[write.Cmd[2]] == number(write.Reply)
		})
		if len(logs) > 0 {
			r.Expect("backup", len(missing) == 0, backup.Sent, "%v lacks %d writes, such as %v", backup, len(missing), missing[:min(1, len(missing))])
		}
	}
}
