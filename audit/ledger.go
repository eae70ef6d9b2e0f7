package main

// The ledger's entries are lists: an id, the item, a date, a node and a label.

import "slices"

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
