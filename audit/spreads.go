package main

// Single commands on keys in three shards: trios that are only written and deleted together, and tokens that are renamed from shard to shard.

import (
	"fmt"
	"slices"
	"strings"
)

// cachePrefix begins the keys that cacheKeys makes cache keys.
const (
	cachePrefix = "page:"
	cacheKeys   = `cache.keys = ["` + cachePrefix + `*"]`
)

func trio(name string) []string { return words(name+"{a}", name+"{b}", name+"{c}") }

// trios are written atomically, even if the prefix makes them cache keys.
func trios(prefix string) workload {
	return func(r *Run) {
		choose := func(c *Client) []string { return trio(fmt.Sprint(prefix, r.Era(), "/", c.Intn(4))) }
		r.Spawn(12, "", func(c *Client) {
			keys, value := choose(c), c.Unique()
			r.AtEnd("trio.read", append(words("MGET"), keys...)...)
			switch pairs := words(keys[0], value, keys[1], value, keys[2], value); c.Intn(4) {
			case 0:
				c.Do("trio.write", append(words("DEL"), keys...)...)
			case 1:
				c.Multi("trio.write", words("SET", keys[0], value), append(words("MSET"), pairs[2:]...))
			default:
				c.Do("trio.write", append(words("MSET"), pairs...)...)
			}
		})
		r.Probe(50*ms, func(c *Client) { c.Do("trio.read", append(words("MGET"), choose(c)...)...) })
	}
}

// trioWrite gives the first key of a write to a trio, and the value that it leaves.
func trioWrite(op *Op) (key string, value any) {
	cmds, _ := op.Steps()
	if cmds[0][0] == "DEL" {
		return cmds[0][1], nil
	}
	return cmds[0][1], cmds[0][2]
}

func checkTrios(h *History, r *Report) {
	writes := groupBy(h.Of("trio.write"), func(op *Op) string { key, _ := trioWrite(op); return key })
	for _, read := range h.Of("trio.read", "again.trio.read") {
		if !read.Done() {
			continue
		}
		latest, values, check := mayBeLatest(writes[read.Cmd[1]], read), list(read.Reply), "trio"
		isWhole := values[0] == values[1] && values[1] == values[2]
		if strings.HasPrefix(read.Cmd[1], cachePrefix) {
			check = "split"
		}
		r.Expect(check, isWhole, read.Got, "%v sees a part of one of %v", read, latest)
		mayBeNew := !slices.ContainsFunc(latest, func(op *Op) bool { return op.precedes(read) })
		for _, value := range values {
			isWritten := slices.ContainsFunc(latest, func(op *Op) bool { _, its := trioWrite(op); return its == value })
			r.Expect(check, isWritten || value == nil && mayBeNew, read.Got, "%v finds none of %v", read, latest)
		}
	}
}

// tokens each have one of three names at any time. One is a string, one a hash and one a list.
func tokens(r *Run) {
	r.setUp("token.make", [][]string{words("SET", "token0{a}", "1"), words("HSET", "token1{a}", "f", "1"), words("WB.ONCE", "{a}token", "RPUSH", "token2{a}", "1")})
	choose := func(c *Client) string { return fmt.Sprint("token", c.Intn(3)) }
	r.Spawn(9, "", func(c *Client) {
		names, order := trio(choose(c)), c.Perm(3)
		r.AtEnd("token.count", append(words("EXISTS"), names...)...)
		c.Hop().Do("token.rename", pick(c.Rand, words("RENAME", "RENAMENX")), names[order[0]], names[order[1]])
	})
	r.Probe(80*ms, func(c *Client) {
		if name := choose(c); c.Intn(8) == 0 {
			c.Do("token.count", "KEYS", name+"*")
		} else {
			c.Do("token.count", append(words("EXISTS"), trio(name)...)...)
		}
	})
}

func checkTokens(h *History, r *Report) {
	for _, op := range h.Of("token.count", "again.token.count") {
		r.Expect("one-name", !op.Done() || op.Reply == "1" || len(list(op.Reply)) == 1, op.Got, "%v", op)
	}
}

// fleeting counts trios up and gives them a short life, which often ends while the next transaction holds them.
// It also repeats an MSETNX across shards under WB.ONCE.
func fleeting(r *Run) {
	choose := func(c *Client) []string { return trio(fmt.Sprint("fleeting", c.Intn(12))) }
	r.Spawn(12, "", func(c *Client) {
		keys, life := choose(c), fmt.Sprint(20+c.Intn(900))
		cmds := countUp(keys)
		each(keys, func(key string) { cmds = append(cmds, words("PEXPIRE", key, life)) })
		c.Multi("alike", cmds...)
	})
	r.Probe(30*ms, func(c *Client) { c.Do("alike", append(words("MGET"), choose(c)...)...) })
	r.Spawn(6, "", func(c *Client) {
		keys := trio(c.Unique())
		cmd := words("WB.ONCE", c.Unique(), "MSETNX", keys[0], "1", keys[1], "1", keys[2], "1")
		for successes := 0; successes < 2 && !r.isOver.Load(); {
			if c.Hop().Do("first-reply", cmd...).Done() {
				successes++
			}
		}
	})
}

// contenders write one trio together, and count up its keys one by one in pipelines, which meet the others' holds.
// On a second trio, the pipelines begin with a transaction.
func contenders(r *Run) {
	keys := trio("contended")
	each(keys, func(key string) { r.AtEnd("final.contended", "GET", key) })
	r.Spawn(12, "", func(c *Client) { c.Multi("contend", countUp(keys)...) })
	r.Spawn(12, "", func(c *Client) {
		c.Pipe("contend", 0, countUp(words(pick(c.Rand, keys), pick(c.Rand, keys), pick(c.Rand, keys)))[c.Intn(3):]...)
	})
	cleared := trio("cleared")
	r.Spawn(4, "", func(c *Client) { c.Do("refill", "MSET", cleared[0], "1", cleared[1], "1", cleared[2], "1") })
	r.Spawn(4, "", func(c *Client) {
		key := pick(c.Rand, cleared)
		c.Pipe("clear", 0, multi(words("GET", key), words("DEL", key)), words("SET", key, "2"))
	})
}

// checkContenders needs each increment to get a count of its own, and to succeed unless something is wrong.
func checkContenders(h *History, r *Report) {
	given, least, most := map[entry]*Op{}, map[string]int{}, map[string]int{}
	for _, op := range h.Of("contend") {
		if h.Profile == "contended" {
			r.Expect("waits", op.Done(), op.Got, "%v", op)
		}
		cmds, replies := op.Steps()
		for i, cmd := range cmds {
			if count := (entry{cmd[1], text(replies[i])}); op.Done() {
				r.Expect("shared-hold", given[count] == nil, op.Got, "%v and %v", given[count], op)
				given[count] = op
				least[count.key]++
			}
			if !op.Refused() {
				most[cmd[1]]++
			}
		}
	}
	for _, pair := range groupBy(h.Of("clear"), func(op *Op) int { return op.Batch }) {
		r.Expect("no-hole", len(pair) < 2 || !pair[0].Refused() || !pair[1].Done(), pair[0].Got, "%v", pair)
	}
	for _, op := range h.Of("final.contended") {
		key, count := op.Cmd[1], number(op.Reply)
		r.Expect("shared-hold", !op.Done() || least[key] <= count && count <= most[key], op.Got, "%v, after %d to %d increments", op, least[key], most[key])
	}
}

func countUp(keys []string) (cmds [][]string) {
	each(keys, func(key string) { cmds = append(cmds, words("INCR", key)) })
	return cmds
}

func checkFleeting(h *History, r *Report) {
	for _, op := range h.Of("alike") {
		if counts := list(op.Reply); op.Done() {
			r.Expect("trio", counts[0] == counts[1] && counts[1] == counts[2], op.Got, "%v", op)
		}
	}
	each(h.Of("first-reply"), func(op *Op) { r.Expect("once", !op.Done() || op.Reply == "1", op.Got, "%v has run twice", op) })
}
