package judge

import "waybill/audit/record"

// wait is the story of a list that saw one blocking pop and one push.
type wait struct {
	pop, push *record.Op
	write     *record.Op // the first that was acknowledged behind the pop, on its connection
	look      *record.Op // an LLEN behind that write
}

// judgeLatePops holds a blocking pop that got no item to having ended. One in doubt may have taken
// the item, but not after the next write of its connection.
func (c *court) judgeLatePops() {
	for key, w := range c.gatherWaits() {
		if w.pop == nil || w.push == nil || w.push.Error != "" || w.pop.Reply != nil || w.pop.Broke() {
			continue
		}
		taken := len(c.final.Lists[key]) == 0
		if w.pop.Outcome() != record.InDoubt {
			if taken {
				c.breach(LatePops, "the item is gone, though the only pop took nothing", w.pop, w.push)
			}
			continue
		}
		if w.write == nil {
			continue
		}
		pushedLater := w.push.Call > w.write.Return
		// The look is at the list itself, or at the one that the item would be moved to.
		seenUntaken := w.look != nil && (w.look.Key() == key) == (w.look.Reply == "1")
		if !pushedLater && !seenUntaken {
			continue
		}
		if c.Evidence[LatePops]++; taken && pushedLater {
			c.breach(LatePops, "a pop in doubt took what was pushed after a later write", w.pop, w.write, w.push)
		} else if taken {
			c.breach(LatePops, "a pop in doubt took effect after a later write", w.pop, w.write, w.look, w.push)
		}
	}
}

func (c *court) gatherWaits() map[string]*wait {
	waits, latest := map[string]*wait{}, map[record.Connection]*wait{}
	of := func(op *record.Op) *wait {
		if waits[op.Key()] == nil {
			waits[op.Key()] = &wait{}
		}
		return waits[op.Key()]
	}
	for _, op := range c.Ops {
		switch w := latest[op.Connection()]; {
		case op.Family() == record.Waiting && op.Blocks():
			of(op).pop, latest[op.Connection()] = op, of(op)
		case op.Family() == record.Waiting && op.IsWrite():
			of(op).push = op
		case w == nil || op.Error != "":
		case w.write == nil && op.IsWrite():
			w.write = op
		case w.write != nil && op.Family() == record.Waiting:
			w.look = op
		}
	}
	return waits
}
