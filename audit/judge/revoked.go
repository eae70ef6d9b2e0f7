package judge

import (
	"strings"

	"waybill/audit/record"
)

// isRevoked says whether a repeated pop was refused because its item has left the ledger.
func isRevoked(op *record.Op) bool {
	return op.Once != "" && strings.HasPrefix(op.Error, "ERR") && strings.Contains(op.Error, "requeued or dropped")
}

// judgeRevokedPops expects each list to see one push and one WB.ONCE pop, whose ledger entry is
// requeued. A repeat that is sent after that must not get the item, which is someone else's by then.
func (c *court) judgeRevokedPops() {
	requeued := map[string]*record.Op{}
	for _, op := range c.Ops {
		if op.Family() == record.Requeued && op.Args[0] == "WB.REQUEUE" && op.Reply == "1" {
			requeued[op.Key()] = op
		}
	}
	for _, op := range c.Ops {
		if requeue := requeued[op.Key()]; requeue != nil && op.Once != "" && op.Call > requeue.Return {
			if op.Outcome() == record.Answered {
				c.breach(Revoked, "a repeat was answered after its item was requeued", requeue, op)
			} else if isRevoked(op) {
				c.Evidence[Revoked]++
			}
		}
	}
}

// ledgersTouched returns the lists from whose ledgers someone may have removed an entry.
func (c *court) ledgersTouched() map[string]bool {
	touched := map[string]bool{}
	for _, op := range c.Ops {
		if (op.Args[0] == "WB.REQUEUE" || op.Args[0] == "WB.DROP") && op.Outcome() != record.Refused && op.Reply != "0" {
			touched[op.Key()] = true
		}
	}
	return touched
}
