package judge

import (
	"slices"
	"strings"
	"time"

	"waybill/audit/record"
)

const (
	majority   = 3
	writeLimit = 1500 * time.Millisecond
	// What a region heard before a cut keeps its reads linearizable for a moment more.
	lastWord = time.Second
)

// reach counts the regions that the node can have been in touch with, even through others, given
// the faults that were certainly in force for all of the time.
func (c *court) reach(node string, from, until time.Duration) int {
	var down []string
	var cut [][2]string
	for _, fault := range c.Faults {
		if fault.From <= from && until <= fault.Until {
			down, cut = append(down, fault.Down...), append(cut, fault.Cut...)
		}
	}
	reached := []string{record.RegionOf(node)}
	for index := 0; index < len(reached); index++ {
		for _, other := range c.Nodes {
			here, there := reached[index], record.RegionOf(other)
			if !slices.Contains(reached, there) && !slices.Contains(down, other) &&
				!slices.Contains(cut, [2]string{here, there}) && !slices.Contains(cut, [2]string{there, here}) {
				reached = append(reached, there)
			}
		}
	}
	return len(reached)
}

func (c *court) judgeMinorities() {
	sent, served := 0, 0
	for _, batch := range c.batches {
		first := batch[0]
		reach := c.reach(first.Node, first.Call, first.Return)
		if reach >= majority {
			continue
		}
		longCutOff := c.reach(first.Node, first.Call-lastWord, first.Return) == 1
		for _, op := range batch {
			answered := op.Outcome() == record.Answered
			switch {
			case op.IsWrite() && c.of[op].Op == op: // A repeat may be answered from what was saved.
				if c.Evidence[Minority]++; answered && (op.Watched == nil || op.Reply != nil) {
					c.breach(Minority, "a write was acknowledged without a majority", op)
				}
			case !op.IsRead() || reach > 1:
			case op.Mode == record.ReadOnly:
				if sent++; answered {
					served++
				}
			case longCutOff:
				if c.Evidence[CutOffReads]++; answered {
					c.breach(CutOffReads, "a region that was cut off cannot know that this is fresh", op)
				}
			}
		}
	}
	c.note("READONLY reads served in a cut-off region: %d of %d", served, sent)
}

// disturbed says whether the op's own node was struck by some kind of fault, or any, meanwhile.
func (c *court) disturbed(op *record.Op, kind string) bool {
	return slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
		return (kind == "" || fault.Kind == kind) && fault.Began <= op.Return && op.Call <= fault.Ended && slices.Contains(fault.Down, op.Node)
	})
}

// judgeHeldWrites lets only pipelines that span slots and are not strict be cut short, as the documents do.
func (c *court) judgeHeldWrites() {
	spanning, cutShort := 0, 0
	stoppedEnds := map[string]int{} // by the error's first word
	failedLast := map[int]bool{}    // by session: a failure also refuses what closely follows it
	for _, batch := range c.batches {
		first := batch[0]
		if !first.Mode.Holds() {
			continue
		}
		failure := slices.IndexFunc(batch, func(op *record.Op) bool { return op.IsWrite() && op.Error != "" })
		stopped := c.disturbed(first, "stop")
		if stopped && failure >= 0 {
			stoppedEnds[strings.Fields(batch[failure].Error)[0]]++
		}
		// Each strict pipeline starts afresh.
		excused := failedLast[first.Session] && first.Mode == record.Held || stopped || first.Return-first.Call >= record.HoldLimit
		failedLast[first.Session] = failure >= 0
		failed := failure >= 0 && !excused && !batch[failure].Broke() && !strings.HasPrefix(batch[failure].Error, "OOM")
		if first.Mode == record.Held && slices.ContainsFunc(batch, func(op *record.Op) bool { return record.Tag(op.Key()) != record.Tag(first.Key()) }) {
			if spanning++; failed {
				cutShort++
			}
		} else if failed {
			c.breach(Hold, "a held write failed before its time was up", batch[failure])
		} else if failure < 0 && first.IsWrite() && !first.Blocks() && first.Return-first.Call > writeLimit {
			c.Evidence[Hold] += len(batch)
		}
	}
	c.note("held pipelines across slots that were cut short: %d of %d", cutShort, spanning)
	c.note("held pipelines that ended as their node was stopped: %v", stoppedEnds)
}
