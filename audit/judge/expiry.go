package judge

import (
	"time"

	"waybill/audit/record"
)

// expirySlack allows for times that are rounded to a millisecond.
const expirySlack = 2 * time.Millisecond

// judgeExpiry expects each key to be set once, and then read by the same session. Most nodes share
// the recorder's clock, so a key has no excuse to go early or late.
func (c *court) judgeExpiry() {
	sets, gone := map[string]*record.Op{}, map[string]*record.Op{}
	var earliest, latest time.Duration
	for _, op := range c.Ops {
		if op.Family() != record.Expiring || op.Error != "" {
			continue
		}
		key := op.Key()
		if op.IsWrite() {
			sets[key] = op
			continue
		}
		c.Evidence[Expiry]++
		set := sets[key]
		life, _ := time.ParseDuration(set.Args[4] + "ms")
		switch {
		case op.Reply != nil && gone[key] != nil:
			c.breach(Expiry, "an expired key came back", set, gone[key], op)
		case op.Reply != nil:
			late := op.Call - set.Return - life
			if latest = max(latest, late); late > expirySlack {
				c.breach(Expiry, "a key was read "+late.String()+" after its time", set, op)
			}
		case op.Reply == nil && gone[key] == nil:
			gone[key] = op
			early := set.Call + life - op.Return
			if earliest = max(earliest, early); early > expirySlack {
				c.breach(Expiry, "a key went "+early.String()+" before its time", set, op)
			}
		}
	}
	c.note("keys expired up to %v early, and up to %v late", earliest, latest)
}
