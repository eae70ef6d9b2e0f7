package main

// An operator's commands on a running cluster: drain, replace, restart, apply and join.

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// subcommand runs the program, and records that as an op. Its output is the reply, or the error if it fails or hangs.
func (r *Run) subcommand(op *Op, args ...string) *Op {
	op.Sent = r.Now()
	command, output := r.command(args...), &strings.Builder{}
	command.Stdout, command.Stderr = output, output
	must(0, command.Start())
	defer time.AfterFunc(4*time.Minute, func() { command.Process.Kill() }).Stop()
	err := command.Wait()
	if op.Got, op.Reply = r.Now(), strings.TrimSpace(output.String()); err != nil {
		op.Reply, op.Err = nil, "UNKNOWN "+text(op.Reply)
	}
	r.Write(line{Op: op})
	return op
}

func (r *Run) operate(cmd ...string) *Op {
	defer r.survey()
	return r.subcommand(&Op{Role: "operate", Cmd: cmd}, slices.Concat(cmd, words("--config", r.dir+"/cluster/cluster.toml"))...)
}

func drain(n Nemesis) { n.drain(n.seat()) }

func (n Nemesis) drain(seat string) {
	node := n.holder(seat)
	n.during(Fault{Kind: "drain-node", Detail: node, Nodes: words(node), Deaf: true, Mild: true}, 0, func() { n.operate("drain", node) }, func() {})
}

func replaceNow(n Nemesis) {
	node := n.node()
	defer n.takeAway("replace", pick(n.dice, words("kill", "pause")), node)()
	n.operate("replace", node)
}

func restartAll(n Nemesis) {
	n.during(Fault{Kind: "restart-all", Nodes: n.Nodes(), Deaf: true}, 0, func() { n.operate("restart") }, func() {})
}

func restartRegion(n Nemesis) {
	region, nodes := n.target("region")
	n.during(Fault{Kind: "restart-region", Detail: region, Nodes: nodes, Deaf: true, Mild: true}, 0, func() { n.operate("restart", region) }, func() {})
}

// joinedNode is a machine that no file names. Its ports are those after the cluster's.
const joinedNode = "eu-spare-9"

func newcomers(r *Run) {
	for _, tag := range tagOfShard {
		r.SpawnAt(joinedNode, "", func(c *Client) { c.Do("append", c.Append("log{"+tag+"}joined")...); c.Do("queue.pop", "LPOP", hotList) })
	}
}

// join has a new machine join with a token, take a dead node's seat, and give it back.
func join(n Nemesis) {
	token := n.operate("invite", "--region", "eu", "--host", "127.0.0.1", "--port", fmt.Sprint(n.sparePort), "--name", joinedNode)
	node, log := n.command("join", "--dir", n.Data(joinedNode), "--token", text(token.Reply)), must(os.Create(n.Log(joinedNode)))
	defer log.Close()
	node.Stdout, node.Stderr = log, log
	must(0, node.Start())
	n.helpers = append(n.helpers, node)
	defer func() { node.Process.Kill(); node.Wait(); os.RemoveAll(n.Data(joinedNode)) }()
	time.Sleep(3 * sec)
	seat := pick(n.dice, nodesOf("eu"))
	bringBack := n.takeAway("lose", "kill", seat)
	n.awaitSuccessor(seat, seat)
	bringBack()
	time.Sleep(5 * sec)
	n.drain(seat)
}

// checkOrders needs a command to succeed unless another fault meets it, and a restart to take one replica of a shard at a time.
func checkOrders(h *History, r *Report) {
	for _, op := range h.Of("operate") {
		met := slices.DeleteFunc(slices.Clone(h.Faults), func(f *Fault) bool { return !f.During(op.Sent, op.Got) })
		if len(met) > 1 && !slices.Contains(op.Cmd, "--accept-risk") {
			continue
		}
		r.Expect("obeyed", op.Done(), op.Got, "%v: %s", op.Cmd, op.Err)
		for _, survey := range h.Of("survey") {
			if op.Cmd[0] == "restart" && op.Sent < survey.Sent && survey.Got < op.Got {
				for shard := range shards {
					away := slices.DeleteFunc(machinesIn(survey), func(it machine) bool { return it.Seat == "" || shardOf(it.Seat) != shard || it.State == "holding" })
					r.Expect("one-at-a-time", len(away) <= 1, survey.Got, "%v are away at once", away)
				}
			}
		}
	}
}

var (
	edited      = words(`limits.max_memory = "1000 MiB"`)
	revisionRow = regexp.MustCompile(`(?m)^revision = (\d+)`)
	limitRow    = regexp.MustCompile(`max_memory = "\d+ MiB"`)
	limitShown  = regexp.MustCompile(`maxmemory:(\d+)`)
)

// editors race to raise the memory limit. Each edit's limit names its revision and its editor.
func editors(r *Run) {
	for editor := range 2 {
		r.SpawnAt("", "", func(*Client) {
			time.Sleep(3*sec - r.Now()%(3*sec))
			file, err := r.command("config", "--dir", r.dir+"/cluster").Output()
			if err != nil {
				return
			}
			revision, path := string(revisionRow.FindSubmatch(file)[1]), fmt.Sprint(r.dir, "/cluster/edit-", editor, ".toml")
			limit := fmt.Sprint(1000 + 2*number(revision) + editor)
			must(0, os.WriteFile(path, limitRow.ReplaceAll(file, []byte(`max_memory = "`+limit+` MiB"`)), 0o644))
			r.subcommand(&Op{Role: "edit.apply", Cmd: words("apply", revision, limit)}, "apply", "--config", path)
		})
	}
	r.Probe(sec, func(c *Client) { c.Do("edit.look", "INFO", "memory") })
}

// checkEdits needs one edit of each revision to win, and each node to show it within 5 s of that or of the last fault.
func checkEdits(h *History, r *Report) {
	isCalm := func(from, to Time) bool {
		return !slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.During(from, to) })
	}
	winners := map[string]*Op{}
	for _, op := range h.Of("edit.apply") {
		if op.Done() {
			r.Expect("one-edit", winners[op.Cmd[1]] == nil || winners[op.Cmd[1]].Cmd[2] == op.Cmd[2], op.Got, "%v and %v", winners[op.Cmd[1]], op)
			winners[op.Cmd[1]] = op
		}
	}
	for _, op := range h.Of("edit.apply") {
		if isCalm(op.Sent-3*sec, op.Got+3*sec) {
			r.Expect("obeyed", winners[op.Cmd[1]] != nil, op.Got, "%v: %s", op.Cmd, op.Err)
		}
	}
	for _, look := range h.Of("edit.look") {
		found := limitShown.FindStringSubmatch(text(look.Reply))
		mayLag := slices.ContainsFunc(h.Faults, func(f *Fault) bool { return (!f.Deaf || f.Struck(look.Node)) && f.During(look.Sent-5*sec, look.Got) })
		for _, won := range winners {
			if found == nil {
				break
			}
			shown, limit := number(found[1])>>20, number(won.Cmd[2])
			r.Expect("one-edit", shown != limit^1, look.Got, "%s has the limit of the rival of %v", look.Node, won)
			if won.Got+5*sec < look.Sent && !mayLag {
				r.Expect("applied", shown >= limit, look.Got, "%s has %d MiB at %.2f s, after %v", look.Node, shown, look.Sent.Seconds(), won)
			}
		}
	}
}
