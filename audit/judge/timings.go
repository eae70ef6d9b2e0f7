package judge

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"waybill/audit/record"
)

// noteTimings covers the promises that a starved machine could break by itself.
func (c *court) noteTimings() {
	outcomes := map[record.Outcome]int{}
	for _, op := range c.Ops {
		outcomes[op.Outcome()]++
	}
	c.note("%d faults; %d commands: %d answered, %d refused, %d in doubt", len(c.Faults), len(c.Ops),
		outcomes[record.Answered], outcomes[record.Refused], outcomes[record.InDoubt])
	c.noteClusterAddresses()
	c.noteSlowAnswers()
	c.noteTurns()
}

func (c *court) noteClusterAddresses() {
	for _, mode := range []record.Mode{record.Routed, record.Unrouted} {
		sent, answered, moved := 0, 0, 0
		for _, op := range c.Ops {
			if op.Mode != mode {
				continue
			}
			if sent++; op.Error == "" {
				answered++
			} else if strings.HasPrefix(op.Error, "MOVED") {
				moved++
			}
		}
		c.note("%s commands on the cluster addresses: %d, of which %d were answered and %d ended in MOVED", mode, sent, answered, moved)
	}
}

func (c *court) noteSlowAnswers() {
	const slack = 100 * time.Millisecond
	var late []*record.Op
	writes := 0
	for _, batch := range c.batches {
		last := batch[len(batch)-1]
		if !last.IsWrite() || last.Mode.Holds() || last.Mode == record.Routed || last.Mode.Trickles() || slices.ContainsFunc(batch, (*record.Op).Blocks) {
			continue
		}
		if writes++; last.Return-last.Call > writeLimit+slack && !c.disturbed(last, "") {
			late = append(late, last)
		}
	}
	c.note("writes and pipelines answered after more than %v by a node that ran: %d of %d", writeLimit+slack, len(late), writes)
	slices.SortFunc(late, func(a, b *record.Op) int { return cmp.Compare(b.Return-b.Call, a.Return-a.Call) })
	for _, op := range late[:min(3, len(late))] {
		c.note("    %v", op)
	}
}

// noteTurns counts workers that were served before one that had parked a second earlier. A fault
// can keep the earlier one from parking in time.
func (c *court) noteTurns() {
	served := map[string][]*record.Op{}
	for _, op := range c.Ops {
		if op.Family() == record.Turn && op.Blocks() && op.Reply != nil {
			served[op.Key()] = append(served[op.Key()], op)
		}
	}
	pairs, unfair := map[bool]int{}, map[bool]int{}
	for _, workers := range served {
		slices.SortFunc(workers, func(a, b *record.Op) int { return cmp.Compare(a.Call, b.Call) })
		for index := 1; index < len(workers); index++ {
			early, late := workers[index-1], workers[index]
			calm := !slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
				return fault.Began <= late.Return && early.Call <= fault.Ended+2*time.Second
			})
			if pairs[calm]++; record.Strings(early.Reply)[1] > record.Strings(late.Reply)[1] {
				unfair[calm]++
			}
		}
	}
	c.note("parked workers served out of turn: %d of %d between faults, %d of %d during them",
		unfair[true], pairs[true], unfair[false], pairs[false])
}
