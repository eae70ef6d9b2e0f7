package main

// A cache with many short TTLs. Its connections are shared, as those of Lettuce or ioredis are: they never wait for a reply.

import (
	"fmt"
	"slices"
	"strings"
)

// cache has each connection send a command at every interval. Some connections only read, and so never wait for a commit.
func cache(interval Time) workload {
	const round = 8 * sec
	return func(r *Run) {
		for role, writes := range map[string]int{"cache.mixed": 5, "cache.reads": 0} {
			r.Spawn(12, "", func(c *Client) {
				var cmds [][]string
				for at := r.Now(); len(cmds) < int(round/interval); at += interval {
					// Keys change every few seconds, since a write in doubt can explain a miss for ever.
					key := func() string { return fmt.Sprint("cache:", int(at/round), ":", c.Intn(int(4*sec/interval))) }
					switch kind := c.Intn(10); {
					case kind < writes:
						cmds = append(cmds, words("SET", key(), c.Unique(), "PX", fmt.Sprint(20+c.Intn(1500))))
					case kind < 8:
						cmds = append(cmds, words("GET", key()))
					default:
						cmds = append(cmds, words("MGET", key(), key(), key(), key()))
					}
				}
				c.Pipe(role, interval, cmds...)
			})
		}
		r.Spawn(12, "", func(c *Client) { c.Do("yardstick", "SET", fmt.Sprint("yardstick:", c.Intn(100)), "1") })
	}
}

// precedes says that the op was certainly applied before the other one.
func (op *Op) precedes(other *Op) bool {
	return op.Done() && (op.Got < other.Sent || op.Conn == other.Conn && op.Sent < other.Sent)
}

// mayBeLatest gives those of one key's writes that a read may find.
func mayBeLatest(sets []*Op, read *Op) (latest []*Op) {
	ahead := slices.DeleteFunc(slices.Clone(sets), func(set *Op) bool { return !set.precedes(read) })
	for _, set := range sets {
		if !set.Refused() && !read.precedes(set) && !slices.ContainsFunc(ahead, set.precedes) {
			latest = append(latest, set)
		}
	}
	return latest
}

func checkCache(h *History, r *Report) { checkShortLives(h.Of("cache."), r, "cache", "cache-ended") }

// checkShortLives is given the names of two checks: for a wrong value, and for one whose life had ended.
func checkShortLives(ops []*Op, r *Report, wrong, ended string) {
	byKind := groupBy(ops, (*Op).IsWrite)
	sets := groupBy(byKind[true], func(op *Op) string { return op.Cmd[1] })
	for _, read := range byKind[false] {
		if !read.Done() {
			continue
		}
		keys, values := touched(read)
		for i, key := range keys {
			latest := mayBeLatest(sets[key], read)
			if values[i] == nil {
				wasSet := slices.ContainsFunc(latest, func(set *Op) bool { return set.precedes(read) })
				mayHaveEnded := slices.ContainsFunc(latest, func(set *Op) bool { return set.Sent+life(set) <= read.Got })
				r.Expect(wrong, !wasSet || mayHaveEnded, read.Got, "%v misses %s after %v", read, key, latest)
				continue
			}
			at := slices.IndexFunc(latest, func(set *Op) bool { return set.Cmd[2] == values[i] })
			if r.Expect(wrong, at >= 0, read.Got, "%v finds in %s none of %v", read, key, latest); at >= 0 && latest[at].Done() {
				late := read.Sent - latest[at].Got - life(latest[at])
				r.Expect(ended, late <= rounding, read.Got, "%v is %v after the end of %v", read, late, latest[at])
			}
		}
	}
}

// checkCalm bounds each call of the cache while nothing is wrong. A commit takes about 200 ms.
// The medians are compared with a lone write's at the same node, so those bounds are tight on any machine.
func checkCalm(h *History, r *Report) {
	if h.Profile != "cache" {
		return
	}
	for node, ops := range groupBy(h.Of("cache.", "yardstick"), func(op *Op) string { return op.Node }) {
		byRole := groupBy(ops, func(op *Op) string { return op.Role })
		commit := medianTime(byRole["yardstick"])
		expect := func(check string, ops []*Op, most, usually Time) {
			for _, op := range ops {
				r.Expect(check, op.Done() && op.Got-op.Sent-h.Lagged(op.Sent, op.Got) <= most, op.Got, "%v took %v", op, op.Got-op.Sent)
			}
			r.Expect(check, medianTime(ops) <= usually, 0, "the median at %s is %v, and a commit takes %v", node, medianTime(ops), commit)
		}
		expect("calm-read", byRole["cache.reads"], 500*ms, commit/4)
		expect("calm-write", byRole["cache.mixed"], sec, commit*3/2)
	}
}

func medianTime(ops []*Op) Time {
	if ops == nil {
		return 0
	}
	var times []Time
	each(ops, func(op *Op) { times = append(times, op.Got-op.Sent) })
	slices.Sort(times)
	return times[len(times)/2]
}

// Aftermath is how long after its end a fault may still fail a command.
func (f *Fault) Aftermath() Time {
	if verb, _, _ := strings.Cut(f.Kind, "-"); f.Ended() || slices.Contains(words("wall", "jump", "freeze"), verb) {
		return 3 * sec
	}
	return sec
}

// checkHealed needs connections that never fall silent to be served again once a fault is over.
func checkHealed(h *History, r *Report) {
	broke := map[int]*Op{} // By connection
	for _, op := range h.Of("cache.", "pipe.long") {
		if op.Failed("BROKEN") && broke[op.Conn] == nil {
			broke[op.Conn] = op
		}
		isExplained := slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.During(op.Sent-f.Aftermath(), op.Got) })
		if !isExplained && !op.IsStrict() && !op.Failed("OOM") {
			r.Expect("healed", op.Done() || broke[op.Conn] != nil && h.MetDeadSocket(broke[op.Conn]), op.Sent, "%v", op)
		}
	}
}

// fields gives short lives to the fields of a few hashes, which outlive them.
func fields(r *Run) {
	choose := func(c *Client) (key, field string) {
		return "fields" + pick(c.Rand, spreadTags[:3]), fmt.Sprint(r.Era(), "/", c.Intn(30))
	}
	r.Spawn(24, "", func(c *Client) {
		key, field := choose(c)
		c.Do("field", "HSETEX", key, "PX", fmt.Sprint(20+c.Intn(1500)), "FIELDS", "1", field, c.Unique())
	})
	r.Probe(20*ms, func(c *Client) { key, field := choose(c); c.Do("field", "HGET", key, field) })
}

// checkFields judges each field as if it were a key.
func checkFields(h *History, r *Report) {
	var asKeys []*Op
	for _, op := range h.Of("field") {
		asKey := *op
		if asKey.Cmd = words("GET", op.Cmd[1]+"."+op.Cmd[2]); op.IsWrite() {
			asKey.Cmd = words("SET", op.Cmd[1]+"."+op.Cmd[6], op.Cmd[7], "PX", op.Cmd[3])
		}
		asKeys = append(asKeys, &asKey)
	}
	checkShortLives(asKeys, r, "field", "field-ended")
}
