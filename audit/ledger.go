package main

// The ledger's entries are lists: an id, the item, a date, a node and a label.

import (
	"regexp"
	"slices"
	"time"
)

// unseen labels an item that a script or transaction delivered, and that no node saw pushed again. It raises no alarm.
const unseen = "unseen"

func isUnseen(entry any) bool { return list(entry)[4] == unseen }

// ledgerItems gives the items that are listed at the end as undelivered or in doubt. An unseen entry
// says that its reply arrived, and may be dropped, so it does not account for an item that nobody received.
func ledgerItems(h *History, role, key string) map[string]bool {
	return itemsOf(slices.DeleteFunc(h.Final(role, "WB.UNCLAIMED")[key], isUnseen))
}

func itemsOf(entries []any) map[string]bool {
	items := map[string]bool{}
	each(entries, func(entry any) { items[text(list(entry)[1])] = true })
	return items
}

// checkLedgerKeys needs the list of keys, by which an operator finds lost jobs, to count each entry but the unseen ones.
func checkLedgerKeys(h *History, r *Report) {
	for _, op := range slices.DeleteFunc(h.Of("ledger-keys"), func(op *Op) bool { return !op.Done() }) {
		counts := map[string]int{}
		each(list(op.Reply), func(pair any) { counts[text(list(pair)[0])] = number(list(pair)[1]) })
		for key, entries := range h.Final("final", "WB.UNCLAIMED") {
			count := len(slices.DeleteFunc(entries, isUnseen))
			r.Expect("ledger-keys", counts[key] == count, op.Got, "%s has %d entries that are not unseen, and the list of keys says %d", key, count, counts[key])
		}
	}
}

// abandoners pop thousands of short jobs at a time from a list with a long name, and crash before the reply comes.
// One sound worker pops from another list of that shard.
func abandoners(r *Run) {
	key := "{a}abandoned" + widening
	r.AtEnd("final.reset", "LRANGE", key)
	r.AtEnd("final.reset", "WB.UNCLAIMED", key)
	filler := r.NewClient(r.Nodes()[0])
	defer filler.Close()
	for range 10 {
		push := words("RPUSH", key)
		for range 20_000 {
			push = append(push, filler.Unique())
		}
		filler.Do("reset.push", push...)
	}
	r.Spawn(2, "", func(c *Client) {
		c.patience = 20 * ms // No commit is that quick.
		c.Do("reset.abandon", "LPOP", key, "1000")
		c.Nap(100 * ms)
	})
	r.setUp("worker.fill", [][]string{append(words("RPUSH", "{a}worked"), slices.Repeat(words("job"), 1000)...)})
	r.Spawn(1, "", func(c *Client) {
		c.Do("worker.pop", "LPOP", "{a}worked")
		time.Sleep(100 * ms)
	})
	r.Spawn(12, "", func(c *Client) {
		c.Do("memory", "INFO", "memory")
		time.Sleep(sec)
	})
}

// mostMemory is the hard limit for a `max_memory` of 16 MiB, with room for two requests that pass it (docs/limits.md).
const mostMemory = (16 + 16/8 + 32 + 2*32) << 20

func checkMemory(h *History, r *Report) {
	counted := regexp.MustCompile(`used_memory_dataset:(\d+)`)
	for _, op := range h.Of("memory") {
		if found := counted.FindStringSubmatch(text(op.Reply)); found != nil { // A node that has just started has no figure.
			r.Expect("bounded", number(found[1]) <= mostMemory, op.Got, "%s counts %d MiB of data", op.Node, number(found[1])>>20)
		}
	}
}
