package main

// What a node keeps on its disk and in its memory. Sizes come from the kernel, and are recorded as ops.
// The size of the data comes from what clients sent, so a node's own figures cannot hide anything.

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const mib = 1 << 20

func (r *Run) measure(role, node string, size func() int) {
	op := &Op{Role: role, Node: node, Cmd: words("(size)"), Sent: r.Now()}
	op.Reply = fmt.Sprint(size())
	op.Got = r.Now()
	r.Write(line{Op: op})
}

// folderSize lists a folder twice, and counts what was there both times. So a file and its replacement do not both count.
func folderSize(dir string) (total int) {
	sizes := func() map[string]int {
		found := map[string]int{}
		filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			if info, err := os.Stat(path); err == nil && !info.IsDir() {
				found[path] = int(info.Size())
			}
			return nil
		})
		return found
	}
	first := sizes()
	for path, size := range sizes() {
		total += min(size, first[path])
	}
	return total
}

// dataAt gives the bytes of the keys and values that may have been set by then. Each key's values are all of one size.
func dataAt(sets []*Op, at Time) (total int) {
	seen := map[string]bool{}
	for _, op := range sets {
		for i := 1; op.Sent <= at && !op.Refused() && i < len(op.Cmd); i += 2 {
			if key := op.Cmd[i]; !seen[key] {
				seen[key], total = true, total+len(key)+len(expand(op.Cmd[i+1]))
			}
		}
	}
	return total
}

// The disk

// churn keeps replacing 20 MB in shard 0, so that its logs fill many times over.
func churn(r *Run) {
	r.Spawn(24, "", func(c *Client) {
		c.Do("churn", "SET", fmt.Sprint("{b}churn:", c.Intn(200)), bulk)
		c.Nap(100 * ms)
	})
	for _, region := range regions {
		r.SpawnAt(region+"-0", "", func(c *Client) {
			r.measure("size.disk", c.node, func() int { return folderSize(r.Data(c.node)) })
			time.Sleep(200 * ms)
		})
	}
}

// longAbsence keeps a replica of shard 0 away while its peers log several times `log_size`.
func longAbsence(n Nemesis) {
	node := pick(n.dice, regions) + "-0"
	n.during(Fault{Kind: "kill-node", Detail: node, Nodes: words(node), Deaf: true, Mild: true}, 20*sec, func() { n.order("kill", node) }, func() { n.start(node) })
}

// smallLog is the `log_size` of `smallDisks`.
const smallLog = 64 * mib

func checkDisks(h *History, r *Report) {
	sets := h.Of("churn")
	for _, op := range h.Of("size.disk") {
		data := dataAt(sets, op.Got)
		r.Expect("disk", number(op.Reply) <= 2*data+smallLog, op.Got, "%s has %s bytes on disk for %d of data, at %.2f s", op.Node, op.Reply, data, op.Got.Seconds())
	}
}

// Metadata

const stamped = 20_000

// passersBy keep rewriting the same small keys in shard 0, each time on a new connection to any node.
// Metadata that grew with the writers of a key, or with its writes, would soon pass the size of these keys.
func passersBy(r *Run) {
	page := func(first int) []string {
		cmd := words("MSET")
		for i := range 100 {
			cmd = append(cmd, fmt.Sprint("{b}stamped:", first+i), strings.Repeat("v", 48))
		}
		return cmd
	}
	var pages [][]string
	for first := 0; first < stamped; first += 100 {
		pages = append(pages, page(first))
	}
	writer := r.NewClient(r.Nodes()[0])
	defer writer.Close()
	if !await(20*sec, func() bool {
		return !slices.ContainsFunc(writer.Pipe("stamp", 0, pages...), func(op *Op) bool { return !op.Done() })
	}) {
		giveUp("cannot write the keys to stamp")
	}
	r.Spawn(24, "", func(c *Client) {
		c.Hop().Do("stamp", pick(c.Rand, pages)...)
		c.Reset()
	})
	r.Spawn(1, "", func(c *Client) {
		c.node = pick(c.Rand, regions) + "-0"
		c.Do("size.stamps", "INFO", "memory")
		dir := must(os.MkdirTemp(r.dir, "state-"))
		defer os.RemoveAll(dir)
		if _, err := r.waybill("backup", "--config", r.dir+"/cluster/cluster.toml", "--name", c.node, "--to", dir+"/backup"); err == nil {
			r.measure("size.state", c.node, func() int { return int(must(os.Stat(dir + "/backup/shard-0.backup")).Size()) })
		}
		time.Sleep(sec)
	})
}

// checkMetadata takes for metadata all of a shard's saved state that no client sent. It also judges the node's own count.
func checkMetadata(h *History, r *Report) {
	data, counted := dataAt(h.Of("stamp"), never), regexp.MustCompile(`causal_metadata_bytes:(\d+)`)
	for _, op := range h.Of("size.state") {
		r.Expect("metadata", number(op.Reply)-data <= data, op.Got, "a shard's state takes %s bytes for %d of data", op.Reply, data)
	}
	for _, op := range h.Of("size.stamps") {
		if found := counted.FindStringSubmatch(text(op.Reply)); found != nil {
			r.Expect("metadata", number(found[1]) <= data, op.Got, "%s counts %s bytes of causal metadata for %d of data", op.Node, found[1], data)
		}
	}
}

// Memory

// hoardLimits gives what a node may hold for each kind of client together (SECURITY.md, docs/reference/pubsub.md, and the gateway's limit on output).
var hoardLimits = map[string]int{"unfinished-commands": 256 * mib, "unread-replies": 1024 * mib, "deaf-subscribers": 256 * mib, "greedy-subscribers": 32 * mib}

// mostGrowth allows for buffers that double, and for what the node's other work takes meanwhile.
func mostGrowth(kind string) int { return 2*hoardLimits[kind] + 256*mib }

func (c *Cluster) resident(node string) int {
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", c.pid(node)))
	return number(append(strings.Fields(string(statm)), "", "")[1]) * os.Getpagesize()
}

// misbehave is a fault that clients of one node commit. They stay connected until it ends, and the node's memory is watched meanwhile.
func (n Nemesis) misbehave(kind string, clients int, length Time, act func(c *Client, link *conn, until time.Time)) {
	node, until := n.node(), time.Now().Add(length)
	var running sync.WaitGroup
	var all []*Client
	n.during(Fault{Kind: kind, Detail: node, Mild: true}, 0, func() {
		before := n.resident(node)
		for range clients {
			c := n.NewClient(node)
			link := must(c.connect())
			link.SetDeadline(until)
			all = append(all, c)
			running.Add(1)
			go func() { defer running.Done(); act(c, link, until) }()
		}
		for growth := 0; time.Now().Before(until) && growth <= mostGrowth(kind); time.Sleep(100 * ms) {
			n.measure("size.memory."+kind, node, func() int { growth = n.resident(node) - before; return growth })
		}
		if time.Now().Before(until) { // It has passed its bound, and must not take the machine with it.
			each(all, func(c *Client) { c.Close() })
		}
	}, func() {
		running.Wait()
		each(all, (*Client).Reset)
	})
}

// unfinishedCommands sends 3 GB of commands that each lack their last byte.
func unfinishedCommands(n Nemesis) {
	command := encode(nil, words("SET", "hoard", strings.Repeat("x", 15_000_000)))
	n.misbehave("unfinished-commands", 200, 10*sec, func(_ *Client, link *conn, _ time.Time) { link.Write(command[:len(command)-3]) })
}

// unreadReplies asks for 12 GB, and reads none of it.
func unreadReplies(n Nemesis) {
	n.setUp("hoard", [][]string{words("SET", "hoard", bulk)})
	commands := slices.Repeat(encode(nil, words("GET", "hoard")), 3000)
	n.misbehave("unread-replies", 40, 10*sec, func(_ *Client, link *conn, _ time.Time) { link.Write(commands) })
}

func checkGrowth(h *History, r *Report) {
	for _, op := range h.Of("size.memory.") {
		kind := op.Role[len("size.memory."):]
		r.Expect("client-memory", number(op.Reply) <= mostGrowth(kind), op.Got, "%s grew by %d MiB for %s", op.Node, number(op.Reply)/mib, kind)
	}
}
