package main

// The archive. Moments that it covers are restored into a lone node, or key by key into the running cluster, and read into the record.

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

var archived = words(`backup.to = "file://`+runFolder+`/archive"`, `backup.every = "10s"`, `backup.log_every = "1s"`)

// dateError is how far the cluster's date can be from a wall clock's (docs/backups.md).
const dateError = 50 * ms

func restores(r *Run) {
	backedUpWrites(r)
	r.Spawn(3, "", func(c *Client) {
		if spans := r.covered("archive.list"); spans != nil {
			span := pick(c.Rand, spans)
			c.restore(pick(c.Rand, []Time{span[0], span[1], between(c.Rand, span[0], span[1]), between(c.Rand, max(span[0], span[1]-8*sec), span[1])}))
		}
		c.Nap(sec)
	})
	r.Finally(func() { r.covered("archive.last") })
}

// covered gives the spans of the run that `waybill backups` offers. The record has them in milliseconds.
func (r *Run) covered(role string) (spans [][2]Time) {
	var clusters []struct {
		Covers []struct{ From, To time.Time }
	}
	op, rows := &Op{Role: role, Cmd: words("backups"), Sent: r.Now()}, []any{}
	if output, err := r.command("backups", "--from", "file://"+r.dir+"/archive", "--json").Output(); err == nil {
		must(0, json.Unmarshal(output, &clusters))
		for _, it := range clusters[0].Covers {
			from, to := it.From.Sub(r.started), it.To.Sub(r.started)
			spans, rows = append(spans, [2]Time{from, to}), append(rows, words(fmt.Sprint(from.Milliseconds()), fmt.Sprint(to.Milliseconds())))
		}
	}
	op.Got, op.Reply = r.Now(), rows
	r.Write(line{Op: op})
	return spans
}

func (c *Client) restore(at Time) {
	r, dir := c.run, must(os.MkdirTemp(c.run.dir, "restore-"))
	defer os.RemoveAll(dir)
	source := words("--from", "file://"+r.dir+"/archive", "--at", r.started.Add(at).UTC().Format(time.RFC3339Nano))
	chosen := Op{Role: "archive.at", Client: c.id, Cmd: words("restore", fmt.Sprint(at.Milliseconds())), Sent: r.Now(), Got: r.Now()}
	r.Write(line{Op: &chosen})
	if key, name := backedUpLog(pick(c.Rand, tagOfShard)), "restored:"+c.Unique(); c.Intn(3) == 0 {
		chosen.Role = "archive.key"
		if r.subcommand(&chosen, append(words("restore-keys", "--dir", r.dir+"/cluster", "--key", key, "--as", name+key), source...)...).Done() {
			c.node = r.holder(pick(c.Rand, nodesOf(regions...)))
			c.Do("backup.read", "LRANGE", name+key, "0", "-1")
		}
		return
	}
	if err := c.readRestored(dir, source...); err != nil {
		chosen.Err = "UNSENT " + err.Error()
	}
	chosen.Role, chosen.Got = "archive.whole", r.Now()
	r.Write(line{Op: &chosen})
}

// writersDie kills the region whose replicas write the archive, for long enough that the next stands in.
func writersDie(n Nemesis) { n.restart("kill-region", 8*sec, nodesOf(regions[0])...) }

// storeAway puts a file in the place of the archive's folder, so that nothing can be written there.
func storeAway(n Nemesis) {
	link := func(target string) {
		must(0, os.Symlink(target, n.dir+"/archive.new"))
		must(0, os.Rename(n.dir+"/archive.new", n.dir+"/archive"))
	}
	n.during(Fault{Kind: "store-away", Mild: true}, 12*sec, func() { link("record.jsonl") }, func() { link("store") })
}

// checkRestores needs a restored log to have each write that was acknowledged before the moment, or before a write that it holds was sent, and none that was sent later.
func checkRestores(h *History, r *Report) {
	writes, chosen, reads := h.Of("backup.write"), map[int]*Op{}, map[*Op][]*Op{}
	for _, op := range h.Of("archive.", "backup.read") {
		isHindered := slices.ContainsFunc(h.Faults, func(f *Fault) bool {
			return f.Kind == "store-away" && f.During(op.Sent, op.Got) || op.Role == "archive.key" && f.During(op.Sent-f.Aftermath(), op.Got)
		})
		switch {
		case op.Role == "archive.at":
			chosen[op.Client] = op
		case op.Role == "archive.key" && strings.Contains(op.Err, "there was no such key"): // That is judged as an empty log.
			reads[chosen[op.Client]] = []*Op{{Cmd: words("LRANGE", strings.Fields(op.Err)[1])}}
		case op.Role == "archive.whole" || op.Role == "archive.key":
			r.Expect("restored", op.Done() || isHindered, op.Got, "%v: %s", op.Cmd, op.Err)
		case op.Role == "backup.read" && op.Done() && chosen[op.Client] != nil:
			reads[chosen[op.Client]] = append(reads[chosen[op.Client]], op)
		}
	}
	for restore, logs := range reads {
		at, place := Time(number(restore.Cmd[1]))*ms, map[any]int{}
		for _, log := range logs {
			for i, item := range list(log.Reply) {
				place[item] = i + 1
			}
		}
		covers := at - dateError
		for _, write := range writes {
			if place[write.Cmd[2]] > 0 {
				covers = max(covers, write.Sent)
			}
		}
		wrong := slices.DeleteFunc(slices.Clone(writes), func(write *Op) bool {
			if place[write.Cmd[2]] > 0 {
				return write.Sent <= at+dateError && !write.Refused() && (!write.Done() || place[write.Cmd[2]] == number(write.Reply))
			}
			return !write.Done() || write.Got >= covers || !slices.ContainsFunc(logs, func(log *Op) bool { return strings.HasSuffix(log.Cmd[1], write.Cmd[1]) })
		})
		r.Expect("restored", len(wrong) == 0, at, "the state at %v is wrong about %d writes, such as %v", at, len(wrong), wrong[:min(1, len(wrong))])
	}
}

// checkCoverage needs the archive to offer, in the end, the moment of each write since the archive began.
// The store may fail no write.
func checkCoverage(h *History, r *Report) {
	for _, last := range h.Of("archive.last") {
		for _, write := range h.Of("backup.write") {
			if write.Done() && write.Got >= 2*sec {
				at := int(write.Got / ms)
				isCovered := slices.ContainsFunc(list(last.Reply), func(span any) bool { return number(list(span)[0]) <= at && at <= number(list(span)[1]) })
				r.Expect("covered", isCovered, write.Got, "%v is in none of %v", write, last.Reply)
			}
			if slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.Kind == "store-away" && f.During(write.Sent, write.Got) }) {
				r.Expect("store-aside", write.Done() || h.MetDeadSocket(write), write.Got, "%v", write)
			}
		}
	}
}
