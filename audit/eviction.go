package main

// Pages that overfill the shards, among keys that must stay although the pattern of cache keys names most of them.

import (
	"fmt"
	"strings"
)

// keepers write keys that are never evicted. Nobody reads those until the end, so they would be the first victims.
var keepers = []string{"SET K 1 NX", "SETNX K 1", "HSETNX K f 1", "RPUSH K 1", "SADD K 1", "ZADD K 1 a", "XADD K * f 1"}

func eviction(r *Run) {
	for range 18 {
		var pages []string
		r.Spawn(1, "", func(c *Client) {
			if page := cachePrefix + c.Unique(); c.Do("page.set", "SET", page, bulk).Done() {
				pages = append(pages, page)
			}
			for i := 0; i < 3 && len(pages) > 0; i++ {
				c.Hop().Do("page.read", "STRLEN", pages[max(0, len(pages)-20-c.Intn(40))])
			}
		})
	}
	r.Spawn(4, "", func(c *Client) {
		cmd := strings.Fields(pick(c.Rand, keepers))
		switch cmd[1] = cachePrefix + c.Unique() + pick(c.Rand, spreadTags); c.Intn(6) {
		case 0:
			cmd = words("SET", "plain:"+c.Unique(), "1")
		case 1:
			cmd = words("MSETNX", cmd[1], "1", cachePrefix+c.Unique(), "1")
		}
		c.Hop().Do("keeper.set", cmd...)
		r.AtEnd("keeper.read", "EXISTS", cmd[1])
	})
}

func checkEviction(h *History, r *Report) {
	sets := groupBy(h.Of("keeper.set"), firstKey)
	for _, read := range h.Of("keeper.read", "again.keeper.read") {
		set := sets[firstKey(read)][0]
		r.Expect("not-evicted", !set.Done() || read.Reply != "0", set.Got, "%v, after %v", read, set)
	}
	each(h.Of("page.set", "keeper.set"), func(op *Op) { r.Expect("evicted", !op.Failed("OOM"), op.Got, "%v", op) })
	missed := map[string]*Op{} // One client reads each page, and only after its one write.
	for _, read := range h.Of("page.read") {
		if read.Reply == "0" {
			missed[firstKey(read)] = read
		} else if read.Done() {
			r.Expect("evicted", missed[firstKey(read)] == nil && read.Reply == fmt.Sprint(len(expand(bulk))), read.Got, "%v, after %v", read, missed[firstKey(read)])
		}
	}
}
