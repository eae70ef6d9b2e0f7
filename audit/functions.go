package main

// A library of functions that is replaced again and again, and called in every shard.

import (
	"fmt"
	"slices"
	"strings"
)

func functions(r *Run) {
	load := func(version string) []string {
		const code = "#!lua name=audit\nredis.register_function{function_name='version', flags={'no-writes'}, callback=function() return '%s' end}"
		return words("FUNCTION", "LOAD", "REPLACE", fmt.Sprintf(code, version))
	}
	r.setUp("function.load", [][]string{load("first")})
	each(spreadTags, func(key string) { r.AtEnd("function.last", "FCALL_RO", "version", "1", key) })
	r.Spawn(2, "", func(c *Client) {
		cmd := load(c.Unique())
		await(60*sec, func() bool { return c.Hop().Do("function.load", cmd...).Done() })
		c.Nap(sec)
	})
	r.Spawn(12, "", func(c *Client) {
		c.Do("function.call", pick(c.Rand, words("FCALL", "FCALL_RO")), "version", "1", pick(c.Rand, spreadTags))
		c.Nap(100 * ms)
	})
}

func checkFunctions(h *History, r *Report) {
	loads := h.Of("function.load")
	settled := map[int]*Op{} // The first call after so many loads, with none under way or in doubt
	for _, call := range h.Of("function.call", "function.last", "again.function.last") {
		if !call.Done() {
			continue
		}
		latest := mayBeLatest(loads, call)
		isLoaded := slices.ContainsFunc(latest, func(load *Op) bool { return strings.Contains(load.Cmd[3], "'"+text(call.Reply)+"'") })
		r.Expect("functions", isLoaded, call.Got, "%v ran none of the %d versions that may be the latest", call, len(latest))
		begun := slices.DeleteFunc(slices.Clone(loads), call.precedes)
		if len(begun) > 0 && begun[len(begun)-1].precedes(call) && !slices.ContainsFunc(begun, func(load *Op) bool { return !load.Done() && call.Sent < load.Got+10*sec }) {
			if settled[len(begun)] == nil {
				settled[len(begun)] = call
			}
			r.Expect("functions", call.Reply == settled[len(begun)].Reply, call.Got, "%v and %v differ, with no load between them", settled[len(begun)], call)
		}
	}
}
