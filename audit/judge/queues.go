package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"time"

	"waybill/audit/record"
)

// item is all that is known of one pushed value.
type item struct {
	name  string
	push  *effect
	place int       // among the values of its push
	takes []*effect // answered pops and moves that returned it
	// At the end.
	listedIn  []string
	unclaimed []record.Unclaimed
	// Along the way.
	wasUnclaimedIn   string
	requeues, drops  []*effect
	certainlyMissing *record.Op // a WB.UNCLAIMED that called it undelivered
}

func moves(e *effect) bool { return e.Args[0] == "LMOVE" || e.Args[0] == "BLMOVE" }

func takes(e *effect) bool { return moves(e) || e.Args[0] == "LPOP" || e.Args[0] == "BLPOP" }

func (it *item) pops() (pops []*effect) {
	for _, take := range it.takes {
		if !moves(take) {
			pops = append(pops, take)
		}
	}
	return pops
}

func (it *item) leftTrace() bool {
	return it.takes != nil || it.listedIn != nil || it.wasUnclaimedIn != ""
}

type items map[string]*item

func (all items) get(name string) *item {
	if all[name] == nil {
		all[name] = &item{name: name}
	}
	return all[name]
}

func (c *court) judgeQueues() {
	all := c.traceItems()
	c.traceLedgers(all)
	for _, it := range all {
		c.judgeItem(it)
	}
	for _, e := range c.effects {
		if e.Family() == record.Queue && e.Args[0] == "RPUSH" {
			landed := 0
			for _, name := range e.Args[2:] {
				if all[name].leftTrace() {
					landed++
				}
			}
			c.judgeFate(e, len(e.Args)-2, landed, e.answer != nil)
		}
	}
	c.judgeDoubts(all)
	c.judgeQueueOrder(all)
}

func (c *court) traceItems() items {
	all := items{}
	for _, e := range c.effects {
		switch {
		case e.Family() != record.Queue:
		case e.Args[0] == "RPUSH":
			for place, name := range e.Args[2:] {
				it := all.get(name)
				it.push, it.place = e, place
			}
		case takes(e) && e.answer != nil:
			names := record.Strings(e.answer.Reply)
			if e.Args[0] == "BLPOP" && names != nil {
				names = names[1:]
			}
			for _, name := range names {
				all.get(name).takes = append(all.get(name).takes, e)
			}
		}
	}
	for key, names := range c.final.Lists {
		for _, name := range names {
			if key[0] == record.Queue {
				all.get(name).listedIn = append(all.get(name).listedIn, key)
			}
		}
	}
	return all
}

func (c *court) traceLedgers(all items) {
	byID := map[[2]string]*item{}
	enter := func(key string, entry record.Unclaimed) *item {
		it, id := all.get(entry.Item), [2]string{key, entry.ID}
		if byID[id] == nil {
			c.Evidence[Ledger]++
		} else if byID[id] != it {
			c.breach(Ledger, fmt.Sprintf("%v named both %s and %s", id, byID[id].name, it.name))
		}
		byID[id], it.wasUnclaimedIn = it, key
		return it
	}
	for _, e := range c.effects {
		switch name := e.Args[0]; {
		case e.Family() != record.Queue:
		case name == "WB.UNCLAIMED":
			for _, entry := range record.Ledger(e.Reply) {
				if it := enter(e.Key(), entry); entry.State == "undelivered" {
					it.certainlyMissing = cmp.Or(it.certainlyMissing, e.Op)
				}
			}
		case e.refused() || e.Reply == "0":
		case name == "WB.REQUEUE":
			it := byID[[2]string(e.Args[1:])]
			it.requeues = append(it.requeues, e)
		case name == "WB.DROP":
			it := byID[[2]string(e.Args[1:])]
			it.drops = append(it.drops, e)
		}
	}
	for key, entries := range c.final.Ledgers {
		for _, entry := range entries {
			if key[0] == record.Queue {
				it := enter(key, entry)
				it.unclaimed = append(it.unclaimed, entry)
			}
		}
	}
}

func (c *court) judgeItem(it *item) {
	var story []*record.Op
	for _, e := range slices.Concat([]*effect{it.push}, it.takes, it.requeues, it.drops) {
		if e != nil {
			story = append(story, e.shown())
		}
	}
	breach := func(check Check, what string) { c.breach(check, it.name+" "+what, story...) }
	if it.push == nil {
		breach(PoppedOnce, "was never pushed")
		return
	}
	for _, take := range it.takes {
		c.Evidence[PoppedOnce]++
		c.order.add(it.push.Op, take.Op, "pushed what was taken by")
	}
	pops := it.pops()
	// Only items that were called undelivered are requeued, so that excuses no second pop.
	if len(pops)+len(it.listedIn) > 1 || len(it.takes)-len(pops) > 1 {
		breach(PoppedOnce, fmt.Sprintf("was taken %d times and is listed in %v", len(it.takes), it.listedIn))
	}
	if len(it.unclaimed)+len(it.listedIn) > 1 {
		breach(Ledger, fmt.Sprintf("is unclaimed as %v and listed in %v", it.unclaimed, it.listedIn))
	}
	if pops != nil {
		stillMissing := it.unclaimed != nil && it.unclaimed[0].State == "undelivered"
		if stillMissing || it.certainlyMissing != nil && it.requeues == nil {
			breach(Ledger, "was called undelivered, and was delivered")
		}
	}
	if it.push.answer != nil {
		if c.Evidence[Accounted]++; pops == nil && it.listedIn == nil && it.unclaimed == nil && it.drops == nil {
			breach(Accounted, "is not popped, listed or unclaimed")
		}
	}
}

// judgeDoubts counts the items that left each list and reached nobody. Only pops that were left in
// doubt can have taken them: not those refused or answered, nor a WB.ONCE that a repeat settled.
func (c *court) judgeDoubts(all items) {
	room, troubled := map[string]int{}, c.Faults != nil
	for _, e := range c.effects {
		if e.Family() != record.Queue || !takes(e) {
			continue
		}
		troubled = troubled || e.Outcome() == record.InDoubt
		if !moves(e) && !e.refused() && e.answer == nil {
			count := 1
			if e.Args[0] == "LPOP" && len(e.Args) > 2 {
				count, _ = strconv.Atoi(e.Args[2])
			}
			room[e.Key()] += count
		}
	}
	for _, it := range all {
		if it.wasUnclaimedIn != "" && !troubled {
			c.breach(Ledger, it.name+" was unclaimed, though nothing failed")
		}
		if it.wasUnclaimedIn != "" && it.pops() == nil {
			if room[it.wasUnclaimedIn]--; room[it.wasUnclaimedIn] < 0 {
				c.breach(Refusals, fmt.Sprintf("more items left %s unseen than pops were in doubt, such as %s", it.wasUnclaimedIn, it.name))
			}
		}
	}
}

// stay is a time for which an item was certainly in the list that it was pushed on.
type stay struct {
	*item
	from, until time.Duration
	take        *effect // nil if it is there still
}

func (s stay) story() []*record.Op {
	if s.take == nil {
		return []*record.Op{s.push.shown()}
	}
	return []*record.Op{s.push.shown(), s.take.answer}
}

// judgeQueueOrder looks for the two ways in which a queue that loses and repeats nothing can still
// fail to be linearizable: an item overtakes another, or a pop finds nothing while one is there.
func (c *court) judgeQueueOrder(all items) {
	stays := map[string][]stay{}
	for _, it := range all {
		if it.push == nil || it.requeues != nil {
			continue
		}
		key := it.push.Key()
		if index := slices.IndexFunc(it.takes, func(e *effect) bool { return e.Key() == key }); index >= 0 {
			stays[key] = append(stays[key], stay{it, it.push.latest(), it.takes[index].Call, it.takes[index]})
		} else if slices.Contains(it.listedIn, key) {
			stays[key] = append(stays[key], stay{it, it.push.latest(), never, nil})
		}
	}
	longest := map[string]func(time.Duration) *stay{}
	for key, list := range stays {
		longest[key] = longestStay(list)
		for _, s := range list {
			c.Evidence[QueueOrder]++
			if ahead := longest[key](s.push.Call); ahead != nil && s.take != nil && ahead.until > s.take.latest() {
				c.breach(QueueOrder, s.name+" overtook "+ahead.name, append(ahead.story(), s.story()...)...)
			}
		}
		c.orderTakes(list)
	}
	for _, e := range c.effects {
		if longest[e.Key()] != nil && takes(e) && e.answer != nil && e.answer.Reply == nil {
			c.Evidence[QueueOrder]++
			timeout, _ := time.ParseDuration(e.Args[len(e.Args)-1] + "s")
			if e.Blocks() && e.Once == "" && e.Return-e.Call < timeout {
				c.breach(QueueOrder, "a nil before the timeout", e.Op)
			}
			if there := longest[e.Key()](e.Call); there != nil && there.until > e.latest() {
				c.breach(QueueOrder, "a nil, while the list held "+there.name, append(there.story(), e.answer)...)
			}
		}
	}
}

// longestStay answers: of the items that were in the list before some time, which stayed longest?
func longestStay(stays []stay) func(before time.Duration) *stay {
	slices.SortFunc(stays, func(a, b stay) int { return cmp.Compare(a.from, b.from) })
	best := make([]int, len(stays))
	for index := 1; index < len(stays); index++ {
		if best[index] = best[index-1]; stays[index].until > stays[best[index]].until {
			best[index] = index
		}
	}
	return func(before time.Duration) *stay {
		if count := sort.Search(len(stays), func(index int) bool { return stays[index].from >= before }); count > 0 {
			return &stays[best[count-1]]
		}
		return nil
	}
}

// orderTakes tells the serial order that what one session pushed in turn was taken in turn.
func (c *court) orderTakes(stays []stay) {
	inTurn := slices.DeleteFunc(slices.Clone(stays), func(s stay) bool { return s.take == nil || s.push.answer != s.push.Op })
	slices.SortFunc(inTurn, func(a, b stay) int {
		return cmp.Or(a.push.Session-b.push.Session, a.push.index-b.push.index, a.place-b.place)
	})
	for index := 1; index < len(inTurn); index++ {
		if ahead, behind := inTurn[index-1], inTurn[index]; ahead.push.Session == behind.push.Session {
			c.order.add(ahead.take.Op, behind.take.Op, "took the item ahead of that taken by")
		}
	}
}
