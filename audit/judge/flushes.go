package judge

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"waybill/audit/record"
)

// doubtLimit is how long after its error a FLUSHALL in doubt may still run. The documents set no
// limit, but without one the first such flush would excuse every later loss.
const doubtLimit = 20 * time.Second

func (c *court) flushes() (flushes []*effect) {
	for _, e := range c.effects {
		if e.Args[0] == "FLUSHALL" && !e.refused() {
			flushes = append(flushes, e)
		}
	}
	return flushes
}

// overBy is when a flush can no longer take effect.
func overBy(flush *effect) time.Duration { return min(flush.latest(), flush.Return+doubtLimit) }

// withFlushes adds to a key's history the flushes that can have met it.
func withFlushes(history []porcupine.Operation, flushes []*effect) []porcupine.Operation {
	first, last := never, time.Duration(0)
	for _, operation := range history {
		first, last = min(first, time.Duration(operation.Call)), max(last, operation.Metadata.(*record.Op).Return)
	}
	for _, flush := range flushes {
		if overBy(flush) < first {
			continue
		}
		// One that surely came after everything leaves nothing for later ones to explain.
		if history = append(history, flush.operation()); flush.answer != nil && flush.Call > last {
			break
		}
	}
	return history
}

// judgeFlushes expects pipelines of SETs around a FLUSHALL, each followed by an MGET of their keys.
func (c *court) judgeFlushes() {
	flushes := c.flushes()
	sets, flushBeside := map[string]*record.Op{}, map[string]*record.Op{}
	ahead := map[string]bool{}
	for _, batch := range c.batches {
		place := slices.IndexFunc(batch, func(op *record.Op) bool { return op.Args[0] == "FLUSHALL" })
		for index, op := range batch {
			if place >= 0 && index != place {
				sets[op.Key()], flushBeside[op.Key()], ahead[op.Key()] = op, batch[place], index < place
			}
		}
		read := batch[0]
		if read.Family() != record.Flushed || !read.IsRead() || read.Error != "" {
			continue
		}
		values, several := read.Reply.([]any)
		if !several {
			values = []any{read.Reply}
		}
		for index, key := range read.Args[1:] {
			set, flush := sets[key], flushBeside[key]
			// A flush in doubt does not follow the later writes of its connection.
			canHaveMet := func(other *effect) bool {
				sentAhead := other.Connection() == set.Connection() && (other.Batch < set.Batch || other.Op == flush && !ahead[key])
				return !sentAhead && overBy(other) >= set.Call && other.Call <= read.Return
			}
			switch {
			case ahead[key] && flush.Error == "":
				if c.Evidence[Flush]++; values[index] != nil {
					c.breach(Flush, key+" outlived a flush that was sent behind it", set, flush, read)
				}
			case set.Error == "" && !slices.ContainsFunc(flushes, canHaveMet):
				if c.Evidence[Flush]++; values[index] == nil {
					c.breach(Flush, key+" is gone, with no flush after it", set, flush, read)
				}
			}
		}
	}
}
