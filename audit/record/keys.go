package record

import "strings"

// The first letter of a key says how clients use it, and so which judge reads it.
const (
	// Chain keys are strings that only grow, by APPEND of a unique token. The final value is the
	// order of all their writes, and any read or reply shows a place in that order.
	Chain = 'c'
	// Queue keys are lists of unique items that go in on the right and out on the left.
	Queue = 'q'
	// Small keys see a few dozen commands each, few enough to search all their orders.
	SmallString = 's'
	SmallList   = 'l'
	// Expiring keys are set once, with a time to live.
	Expiring = 'e'
	// Turn keys are lists on which workers park one after another.
	Turn = 't'
	// Waiting keys are lists that see one blocking pop and one push.
	Waiting = 'w'
	// Requeued keys are lists whose one item is popped under WB.ONCE, lost, and requeued.
	Requeued = 'r'
	// Flushed keys are set once, just before or after a FLUSHALL in its pipeline.
	Flushed = 'z'
	// Fixed keys are written before the faults and never again.
	Fixed = 'f'
	// Ballast keys keep the log moving, so that checkpoints are frequent, and fill shards.
	Ballast = 'b'
)

const (
	TokenBytes = 6
	FixedKeys  = 300
)

// Tag is the part of a key that chooses its slot.
func Tag(key string) string {
	if _, rest, found := strings.Cut(key, "{"); found {
		tag, _, _ := strings.Cut(rest, "}")
		return tag
	}
	return key
}

// Key is the op's first key, or "" if it has none.
func (op *Op) Key() string {
	switch {
	case op.Queued != nil:
		return op.Queued[0][1]
	case len(op.Args) < 2 || op.Args[0] == "SCAN":
		return ""
	}
	return op.Args[1]
}

// Words are the op as it is sent, apart from what a transaction queues.
func (op *Op) Words() []string {
	if op.Once != "" {
		return append([]string{"WB.ONCE", op.Once}, op.Args...)
	}
	return op.Args
}

// Family is the first letter of the op's key, or 0.
func (op *Op) Family() byte {
	if key := op.Key(); key != "" {
		return key[0]
	}
	return 0
}

func (op *Op) IsRead() bool {
	switch op.Args[0] {
	case "GET", "MGET", "STRLEN", "LLEN", "LRANGE", "SCAN", "WB.UNCLAIMED":
		return true
	}
	return false
}

func (op *Op) IsWrite() bool { return op.Key() != "" && !op.IsRead() && op.Args[0] != "WATCH" }

func (op *Op) Blocks() bool { return op.Args[0] == "BLPOP" || op.Args[0] == "BLMOVE" }

// Strings flattens a reply into the strings that it holds.
func Strings(reply any) (all []string) {
	switch reply := reply.(type) {
	case string:
		return []string{reply}
	case []any:
		for _, element := range reply {
			all = append(all, Strings(element)...)
		}
	}
	return all
}

// Ledger reads a reply to WB.UNCLAIMED.
func Ledger(reply any) (entries []Unclaimed) {
	for fields := Strings(reply); len(fields) >= 5; fields = fields[5:] {
		entries = append(entries, Unclaimed{ID: fields[0], Item: fields[1], State: fields[4]})
	}
	return entries
}
