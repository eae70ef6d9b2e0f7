package main

// What `waybill history` says of the items that have left their keys.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// removal is a record as `waybill history` and `waybill lost` print it.
type removal struct{ ID, Key, Item string }

// isOnlyUnproven tells whether the only doubt of `waybill lost` is that equal jobs may hide a loss. Without an id it
// has that doubt after a fault, and for the last take of a scheduler that pushed through other connections.
func isOnlyUnproven(output []byte) bool {
	var verdict struct {
		Unproven int
		Doubts   []string
	}
	return json.Unmarshal(output, &verdict) == nil && verdict.Unproven > 0 && len(verdict.Doubts) == 1
}

// ask runs a subcommand until it can tell, which it cannot while a replica fills a gap.
// It records the removals that `read` finds in the output, as pairs of a key and an item.
func (r *Run) ask(role, node string, read func(*json.Decoder) ([]removal, error), cmd ...string) {
	op, args := &Op{Role: role, Node: node, Cmd: cmd, Sent: r.Now()}, []string{}
	each(cmd, func(word string) { args = append(args, expand(word)) })
	await(60*sec, func() bool {
		var output, complaint bytes.Buffer
		command := r.command(append(args, "--json", "--dir", r.dir+"/cluster", "--node", node)...)
		command.Stdout, command.Stderr = &output, &complaint
		err := command.Run()
		mayHaveTwins := !slices.Contains(cmd, "--id-pattern") && isOnlyUnproven(output.Bytes())
		if foundLost := command.ProcessState.ExitCode() == 1 && output.Len() > 0; err != nil && !foundLost && !mayHaveTwins {
			op.Err = fmt.Sprintf("UNSENT %v: %s", err, &complaint)
			return false
		}
		pairs := []any{}
		for lines := json.NewDecoder(&output); lines.More(); {
			found, err := read(lines)
			if err != nil {
				op.Err = "UNSENT " + err.Error()
				return false
			}
			each(found, func(it removal) { pairs = append(pairs, words(shorten(it.Key), shorten(it.Item))) })
		}
		op.Reply, op.Err = pairs, ""
		return true
	})
	op.Got = r.Now()
	r.Write(line{Op: op})
}

// readHistory asks about every key whose ledger is read at the end.
func (r *Run) readHistory(node string) {
	cmd := words("history")
	r.atEnd.Range(func(command, _ any) bool {
		if key, isLedger := strings.CutPrefix(command.(string), "WB.UNCLAIMED "); isLedger {
			cmd = append(cmd, "--from", key)
		}
		return true
	})
	if len(cmd) > 1 {
		r.ask("history", node, func(lines *json.Decoder) ([]removal, error) {
			var it removal
			err := lines.Decode(&it)
			return []removal{it}, err
		}, cmd...)
	}
}

func removalsIn(op *Op) map[entry]int {
	counts := map[entry]int{}
	each(list(op.Reply), func(pair any) { counts[entry{text(list(pair)[0]), text(list(pair)[1])}]++ })
	return counts
}

// added gives the items of a lone RPUSH, SADD or ZADD.
func added(op *Op) (entries []entry) {
	if step := map[string]int{"RPUSH": 1, "SADD": 1, "ZADD": 2}[op.Cmd[0]]; step > 0 {
		for i := 1 + step; i < len(op.Cmd); i += step {
			entries = append(entries, entry{op.Cmd[1], op.Cmd[i]})
		}
	}
	return entries
}

// wordsIn gives every string in the ops' replies.
func wordsIn(ops []*Op) map[string]bool {
	found := map[string]bool{}
	var note func(reply any)
	note = func(reply any) { found[text(reply)] = true; each(list(reply), note) }
	each(ops, func(op *Op) { note(op.Reply) })
	return found
}

// unansweredPops gives, for each key, how many items the plain pops that got no answer can have taken.
func unansweredPops(h *History) map[string]int {
	items := map[string]int{}
	for _, op := range h.Ops {
		if !op.Done() && !op.Refused() && len(op.Cmd) > 1 && strings.Contains(op.Cmd[0], "POP") {
			if items[op.Cmd[1]]++; len(op.Cmd) == 3 && op.Cmd[0][0] != 'B' {
				items[op.Cmd[1]] += number(op.Cmd[2]) - 1
			}
		}
	}
	return items
}

// checkHistory needs an item to have left its key as often as it went in, unless it is still there.
// Each time that it has gone back by itself takes an unanswered pop.
func checkHistory(h *History, r *Report) {
	stays, seen := map[entry]int{}, wordsIn(h.Of("queue.", "member.", "once.", "sched.", "reset.", "final"))
	for _, command := range words("LRANGE", "SMEMBERS", "ZRANGE") {
		for key, items := range h.Final("final", command) {
			each(items, func(item any) { stays[entry{key, text(item)}]++ })
		}
	}
	jobs, _ := readJobs(h)
	requeues := requeuesById(h)
	for _, asked := range h.Of("history") {
		if r.Expect("history", asked.Done(), asked.Got, "%s cannot tell: %s", asked.Node, asked.Err); !asked.Done() {
			continue
		}
		records, unanswered := removalsIn(asked), unansweredPops(h)
		for _, op := range h.Ops {
			for _, e := range added(op) {
				if !slices.Contains(asked.Cmd, e.key) {
					break
				}
				entrances := []*Op{op}
				if j := jobs[e.item]; j != nil {
					each(slices.Compact(slices.Sorted(slices.Values(j.undelivered))), func(id string) { entrances = append(entrances, requeues[id]...) })
				}
				least, most := 0, 0
				for _, in := range entrances {
					if in.Done() || in == op && seen[e.item] {
						least++
					}
					if !in.Refused() {
						most++
					}
				}
				count := records[e] + stays[e]
				if !op.Refused() {
					returns := min(max(count-most, 0), unanswered[e.key])
					unanswered[e.key] -= returns
					most += returns
				}
				r.Expect("history", least <= count && count <= most, op.Got, "%s has %d records of %v, which is there %d times after %v", asked.Node, records[e], e, stays[e], entrances)
				delete(records, e)
			}
		}
		for e := range records {
			r.Expect("history", false, asked.Got, "%s has a record of %v, which nobody added", asked.Node, e)
		}
	}
}
