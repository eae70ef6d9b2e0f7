package main

// Transactions across shards. Each appends its name to a few books, which are strings, and reads others.
// The books' final contents show which were applied, and in what order. Books change every few seconds, to keep them short.

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

const readScript = "return redis.call('GET', KEYS[1])"

// spreadTags are those of the busy slots, which lie in all three shards.
var spreadTags = words("{a}", "{b}", "{c}", "{q}", "{o}", "{s}", "{t}", "{m}")

// Era numbers the keys that are in use now.
func (r *Run) Era() int { return int(r.Now() / (3 * sec)) }

// books gives so many different books of one shelf.
func (c *Client) books(shelf, count int) (keys []string) {
	for _, i := range c.Perm(len(spreadTags))[:count] {
		key := fmt.Sprint("book", spreadTags[i], shelf, "/", c.run.Era())
		c.run.AtEnd("final.book", "GET", key)
		keys = append(keys, key)
	}
	return keys
}

// crossing gives a transaction on books. Some push on a list too, whose shard must then decide them.
func (c *Client) crossing(shelf int) []string {
	push, keys := c.Append("log"+pick(c.Rand, spreadTags[:3])+"crossed"), c.books(shelf, 2+c.Intn(3))
	var cmds [][]string
	for i, key := range keys {
		if i > 0 && c.Intn(3) == 0 {
			cmds = append(cmds, words("GET", key))
		} else {
			cmds = append(cmds, words("APPEND", key, push[2]+","))
		}
	}
	switch c.Intn(12) {
	case 0, 1, 2, 3:
		cmds = slices.Insert(cmds, c.Intn(len(cmds)+1), push)
	case 4: // This is STALE, and undoes the rest.
		cmds = append(cmds, words("WB.DONE", "{q}nothing", "1"))
	}
	return multi(cmds...)
}

func (c *Client) bookRead(shelf int) []string {
	switch keys := c.books(shelf, 4); c.Intn(8) {
	case 0, 1:
		return words("GET", keys[0])
	case 2:
		return words("EVAL_RO", readScript, "1", keys[0])
	default:
		return append(words("MGET"), keys...)
	}
}

// crossings has one shelf with many rivals, and others with few.
func crossings(r *Run) {
	shelf := func(c *Client) int { return max(0, c.Intn(9)-2) }
	r.Spawn(24, "", func(c *Client) {
		home, shelf := c.node, shelf(c)
		c.Do("cross", c.crossing(shelf)...)
		c.Hop().Do("cross", c.bookRead(shelf)...)
		c.node = home
	})
	r.Spawn(12, "", func(c *Client) {
		shelf, cmds := shelf(c), make([][]string, 1+c.Intn(5))
		for i := range cmds {
			cmds[i] = pick(c.Rand, [][]string{c.crossing(shelf), c.bookRead(shelf), words("APPEND", c.books(shelf, 1)[0], c.Unique()+",")})
		}
		c.Pipe("cross", 0, cmds...)
	})
	r.Spawn(6, "", func(c *Client) {
		shelf := shelf(c)
		watched := c.books(shelf, 2)
		if c.Do("cross.watch", append(words("WATCH"), watched...)...).Done() && c.Do("cross", append(words("MGET"), watched...)...).Done() {
			c.Do("cross.watched", c.crossing(shelf)...)
		} else {
			c.Reset()
		}
	})
	r.Spawn(4, "", func(c *Client) { // These leave in the middle.
		c.patience = between(c.Rand, ms, 500*ms)
		c.Hop().Do("cross", c.crossing(shelf(c))...)
	})
	r.Spawn(12, "", func(c *Client) { // A write that changes nothing
		c.Do("cross", "EVAL", readScript, "1", c.books(0, 1)[0])
		c.Nap(60 * ms)
	})
	r.Spawn(6, "stale", func(c *Client) { c.Do("cross", c.bookRead(shelf(c))...); c.Nap(40 * ms) })
	r.Probe(30*ms, func(c *Client) { c.Do("cross", c.bookRead(shelf(c))...) })
}

// bookUse is one command's use of one book: the text that it appends, or else what it read.
type bookUse struct {
	key, appends string
	reply        any
}

func bookUses(op *Op) (uses []bookUse) {
	cmds, replies := op.Steps()
	for i, cmd := range cmds {
		switch {
		case cmd[0] == "APPEND":
			uses = append(uses, bookUse{cmd[1], cmd[2], replies[i]})
		case !op.Done() || op.Refused():
		case cmd[0] == "MGET":
			for k, key := range cmd[1:] {
				uses = append(uses, bookUse{key: key, reply: list(replies[i])[k]})
			}
		case cmd[0] == "GET" || strings.HasPrefix(cmd[0], "EVAL"):
			uses = append(uses, bookUse{key: cmd[len(cmd)-1], reply: replies[i]})
		}
	}
	return uses
}

// book is a book's final contents, with the write of each name in it.
type book struct {
	text   string
	names  []string
	writes []*event
}

func checkCrossings(h *History, r *Report) {
	books, logged := map[string]book{}, places(h)
	for _, op := range h.Of("final.book") {
		names := strings.SplitAfter(text(op.Reply), ",")
		books[op.Cmd[1]] = book{text(op.Reply), names[:len(names)-1], make([]*event, len(names)-1)}
	}
	var events []*event
	for _, op := range h.Of("cross", "again.final.book") {
		e := &event{op: op, from: op.Sent, to: never}
		if op.Done() {
			e.to = op.Got
		}
		if op.Mode == "stale" {
			e.from = 0
		}
		if isApplied := enterWrites(e, books, logged, r); isApplied || op.Done() && !op.Refused() {
			events = append(events, e)
		}
	}
	for key, b := range books {
		for i, write := range b.writes {
			if r.Expect("single", write != nil, never, "nobody appended name %d of %s, %s", i+1, key, b.names[i]); write == nil {
				b.writes[i] = &event{to: never}
			}
			if i > 0 {
				b.writes[i].follow(b.writes[i-1])
			}
		}
	}
	last, inDoubt := map[int]*event{}, map[int]*event{} // By session, and by connection
	for _, e := range events {
		uses, previous := bookUses(e.op), last[session(e.op)]
		if e.op.Role == "cross.watched" { // What it read under WATCH must still be so.
			uses = append(uses, bookUses(previous.op)...)
		}
		for _, use := range uses {
			b, seen := books[use.key], text(use.reply)
			if use.appends != "" {
				continue
			}
			if r.Expect("cross-seen", strings.HasPrefix(b.text, seen), e.op.Got, "%v found %q in %s, which ends as %q", e, seen, use.key, b.text); !strings.HasPrefix(b.text, seen) {
				continue
			}
			count := strings.Count(seen, ",")
			if count > 0 {
				e.follow(b.writes[count-1])
			}
			if count < len(b.writes) {
				b.writes[count].follow(e)
			}
		}
		e.follow(previous)
		if e.op.IsWrite() && !e.op.ChangedNothing() {
			e.follow(inDoubt[e.op.Conn])
		}
		if e.op.Done() {
			last[session(e.op)] = e
		} else {
			inDoubt[e.op.Conn] = e
		}
	}
	each(events, func(e *event) { e.place(r, "cross-seen", "cross-order") })
}

func (e *event) follow(before *event) {
	if before != nil && before != e {
		e.after = append(e.after, before)
	}
}

// enterWrites notes an op in the books that have its name, needs those to be all or none, and says whether it was applied.
func enterWrites(e *event, books map[string]book, logged map[entry][]int, r *Report) bool {
	op := e.op
	var has, lacks []string
	note := func(key string, isThere bool) {
		if isThere {
			has = append(has, key)
		} else {
			lacks = append(lacks, key)
		}
	}
	each(appended(op), func(it entry) { note(it.key, logged[it] != nil) })
	for _, use := range bookUses(op) {
		if use.appends == "" {
			continue
		}
		b := books[use.key]
		at := slices.Index(b.names, use.appends)
		if note(use.key, at >= 0); at >= 0 {
			b.writes[at] = e
			r.Expect("single", !slices.Contains(b.names[at+1:], use.appends), op.Got, "%v is twice in %s", op, use.key)
		}
		if op.Refused() {
			r.Expect("refusals", at < 0, op.Got, "%v is in %s", op, use.key)
		} else if length := len(strings.Join(b.names[:at+1], "")); op.Done() {
			r.Expect("saved", at >= 0 && length == number(use.reply), op.Got, "%s of %v ends at %d in %s", use.appends, op, length, use.key)
		}
	}
	if len(has)+len(lacks) > 1 {
		r.Expect("cross-whole", has == nil || lacks == nil, op.Got, "%v is in %v, but not in %v", op, has, lacks)
	}
	return has != nil
}

// popsBeside pops two lists of one slot at the same moment. Transactions across shards push on one, and plain commands on both.
func popsBeside(r *Run) {
	const crossed, plain = "{b}crossed", "{b}plain"
	r.Spawn(24, "", func(c *Client) {
		c.Multi("beside.push", words("HSET", fmt.Sprint("load:", c.Intn(40)), "state", "queued"), words("RPUSH", crossed, "job"))
	})
	for range 24 {
		other := r.NewClient("")
		r.Spawn(1, "", func(c *Client) {
			c.Pipe("beside.push", 0, words("RPUSH", crossed, "job"), words("RPUSH", plain, "job", "job"))
			var both sync.WaitGroup
			both.Add(1)
			other.id, other.node = c.id, c.node
			go func() { defer both.Done(); other.Do("beside.plain", "LPOP", plain) }()
			c.Do("beside.crossed", "LPOP", crossed)
			both.Wait()
		})
	}
}

// checkPopsBeside allows for a few pairs that fall on either side of a fault's edge. A wait for a transaction would cost a commit, which is about 200 ms.
func checkPopsBeside(h *History, r *Report) {
	plain, pairs, slower := groupBy(h.Of("beside.plain"), session), 0, []*Op{}
	for client, pops := range groupBy(h.Of("beside.crossed"), session) {
		for i, pop := range pops {
			if other := plain[client][i]; other.Reply != nil && !h.WasDeaf(pop) {
				if pairs++; !pop.Done() || pop.Got-pop.Sent-h.Lagged(pop.Sent, pop.Got) > other.Got-other.Sent+150*ms {
					slower = append(slower, pop)
				}
			}
		}
	}
	if pairs > 0 {
		r.Expect("pop-beside", 100*len(slower) <= pairs, never, "%d pops of %d failed or waited, such as %v", len(slower), pairs, slower[:min(3, len(slower))])
	}
}
