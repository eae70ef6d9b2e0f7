package main

// What all workloads' answers must satisfy together: which errors, how soon, and from which side of a cut.

import (
	"slices"
	"strings"
	"time"
)

func checkErrors(h *History, r *Report) {
	for _, op := range h.Ops {
		if op.Mode == "cluster" {
			r.Expect("redirect", !op.Failed("MOVED", "ASK") && (op.Done() || h.Profile != "redirects"), op.Got, "%v", op)
		}
		if h.Profile == "ledger" && op.IsWrite() && op.Cmd[1] != abandoned {
			r.Expect("full-ledger", !op.Failed("OOM"), op.Got, "%v", op)
		}
		if op.Done() {
			continue
		}
		isUsual := op.Failed("TRYAGAIN", "UNKNOWN", "BROKEN", "UNSENT") || h.Profile == "full" && op.Failed("OOM", "EXECABORT") || h.Profile == "ledger" && op.Failed("OOM")
		isCaused := op.Failed("ERR", "BUSY") && slices.Contains(words("move", "queue.requeue"), op.Role)
		isCaused = isCaused || op.WasProvoked() || op.Failed("NOAUTH") && op.Mode == "stranger" || op.WasDenied() || op.WasRedisError()
		r.Expect("errors", isUsual || isCaused || op.Failed("NOSCRIPT"), op.Got, "%v", op)
		if op.Failed("OOM") && op.Role != "reset.abandon" {
			isPop := slices.Contains(words("LPOP", "BLPOP", "LMOVE", "BLMOVE", "SPOP", "ZPOPMIN", "BZPOPMIN"), op.Cmd[0])
			r.Expect("full", op.IsWrite() && !isPop && op.Cmd[0] != "DEL", op.Got, "%v", op)
		}
	}
}

func checkDeadline(h *History, r *Report) {
	lastReply := map[int]Time{}
	for _, op := range h.Ops {
		from := max(op.Sent, lastReply[op.Conn])
		if lastReply[op.Conn] = op.Got; op.IsWrite() && op.Blocks() == 0 && op.Mode != "hold" && !op.Failed("UNSENT") && !h.WasDeaf(op) {
			r.Expect("deadline", op.Got-from <= 2500*ms || op.Got-from-h.Lagged(from, op.Got) <= 2500*ms, op.Got, "%v took %v", op, op.Got-from)
		}
	}
}

func checkMinority(h *History, r *Report) {
	for _, f := range h.Faults {
		if !f.Minority {
			continue
		}
		staleAsked, staleServed := 0, 0
		for _, op := range h.Ops {
			if op.Sent < f.From || op.Got > f.To || !f.Struck(op.Node) {
				continue
			}
			isRead := (slices.Contains(words("GET", "MGET", "HGET", "HMGET"), op.Cmd[0]) || op.ChangedNothing()) && op.Sent > f.From+sec
			if op.IsWrite() && !op.ChangedNothing() && op.Cmd[0] != "WB.ONCE" { // A repeat may be answered without writing.
				r.Expect("minority", !op.Done() || op.Refused(), op.Got, "%v", op)
			} else if isRead && (op.Mode != "stale" || op.IsWrite()) {
				r.Expect("cut-reads", !op.Done(), op.Got, "%v", op)
			} else if isRead && !op.Failed("UNSENT", "BROKEN") {
				if staleAsked++; op.Done() {
					staleServed++
				}
			}
		}
		if staleAsked > 10 && h.IsAlone(f) {
			r.Expect("stale-served", staleServed > 0, f.To, "none of %d stale reads was answered", staleAsked)
		}
	}
}

// IsAlone says that no other fault was in force with this one.
func (h *History) IsAlone(f *Fault) bool {
	return !slices.ContainsFunc(h.Faults, func(other *Fault) bool { return other != f && other.During(f.Begin, f.End) })
}

// checkProgress watches the regions that a mild fault spares, until the next fault or the end of the load.
func checkProgress(h *History, r *Report) {
	answers, loadEnds := map[string][]Time{}, Time(0)
	for _, op := range h.Of("queue.pop", "count") {
		if op.Role == "queue.pop" {
			loadEnds = max(loadEnds, op.Sent)
		}
		if kind := map[string]string{"LPOP": "pop", "GET": "read"}[op.Cmd[0]]; kind != "" && op.Done() && op.Mode == "" {
			answers[regionOf(op.Node)+" "+kind] = append(answers[regionOf(op.Node)+" "+kind], op.Got)
		}
	}
	for _, f := range h.Faults {
		end := loadEnds
		for _, other := range h.Faults {
			if other.Begin > f.Begin {
				end = min(end, other.Begin)
			}
		}
		for stream, times := range answers {
			region, kind, _ := strings.Cut(stream, " ")
			if !f.Mild || !h.IsAlone(f) || slices.ContainsFunc(nodesOf(region), f.Struck) {
				continue
			}
			slices.Sort(times)
			from, _ := slices.BinarySearch(times, f.Begin)
			to, _ := slices.BinarySearch(times, end)
			marks, gap, at := slices.Concat([]Time{f.Begin}, times[from:max(from, to)], []Time{end}), Time(0), f.Begin
			for i := 1; i < len(marks); i++ {
				if marks[i]-marks[i-1] > gap {
					gap, at = marks[i]-marks[i-1], marks[i-1]
				}
			}
			r.Expect("progress", gap-h.Lagged(at, at+gap) < 3*sec, at+sec, "%s answered no %s for %v from %.2f s", region, kind, gap, at.Seconds())
		}
	}
}

// bystanders use the first two shards, with plain writes, with ids of any slot, and with scripts that no node has seen before. Nobody uses the third.
func bystanders(r *Run) {
	r.Spawn(24, "", func(c *Client) {
		key := "{" + pick(c.Rand, tagOfShard[:2]) + "}aside"
		c.Do("aside.bystander", "SET", key, "1")
		c.Do("aside.eval-aside", "EVAL", "return redis.call('SET', KEYS[1], '"+c.Unique()+"')", "1", key)
		c.Do("aside.once-aside", "WB.ONCE", c.Unique(), "SET", key, "1")
	})
	r.Spawn(12, "", func(c *Client) {
		c.Do("aside.load-aside", "SCRIPT", "LOAD", "return '"+c.Unique()+"'")
		c.Do("aside.keyless-aside", "EVAL", "return '"+c.Unique()+"'", "0")
	})
}

// restartBesideOutage restarts every replica of the first shard while the last is out.
func restartBesideOutage(n Nemesis) {
	together(func(n Nemesis) { n.shardOut(shards-1, 26*sec) }, func(n Nemesis) {
		time.Sleep(6 * sec)
		n.restart("kill-shard", sec, seatsOf(0)...)
	})(n)
}

// isRestarting says that another fault than the outage may fail the op. A shard that has restarted waits 3 s for one that is out.
func (h *History) isRestarting(op *Op) bool {
	return slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.Kind == "kill-shard" && f.During(op.Sent-f.Aftermath()-3*sec, op.Got) })
}

func checkBystanders(h *History, r *Report) {
	for _, f := range h.Faults {
		for role, ops := range groupBy(h.Of("aside."), func(op *Op) string { return op.Role }) {
			ops = slices.DeleteFunc(ops, func(op *Op) bool {
				return op.Sent < f.From+3*sec || op.Got > f.To || f.Struck(op.Node) || h.isRestarting(op)
			})
			if failed := slices.DeleteFunc(slices.Clone(ops), (*Op).Done); len(ops) > 0 {
				hasNoExcuse := slices.ContainsFunc(failed, func(op *Op) bool { return h.Lagged(op.Sent, op.Got) == 0 })
				r.Expect(role[len("aside."):], !hasNoExcuse && 20*len(failed) <= len(ops), f.To, "%d of %d failed, such as %v", len(failed), len(ops), failed[:min(1, len(failed))])
			}
		}
	}
}
