package clients

import (
	"fmt"
	"slices"
	"time"

	"waybill/audit/cluster"
	"waybill/audit/record"
)

// ReadFinal reads, at one node, every key that was written. The cluster must be at rest.
func ReadFinal(recorder *record.Recorder, node cluster.Node) (*record.State, error) {
	var reads []*record.Op
	for key := range writtenKeys(recorder.History.Ops) {
		switch key[0] {
		case record.Chain, record.SmallString, record.Fixed:
			reads = append(reads, command("GET", key))
		case record.Queue, record.SmallList, record.Waiting:
			reads = append(reads, command("LRANGE", key, "0", "-1"), command("WB.UNCLAIMED", key, "1000000"))
		}
	}
	state := &record.State{Strings: map[string]string{}, Lists: map[string][]string{}, Ledgers: map[string][]record.Unclaimed{}}
	for chunk := range slices.Chunk(reads, 2000) {
		if err := readAll(recorder, node, chunk); err != nil {
			return nil, err
		}
		for _, op := range chunk {
			switch op.Args[0] {
			case "GET":
				state.Strings[op.Key()], _ = op.Reply.(string)
			case "LRANGE":
				state.Lists[op.Key()] = record.Strings(op.Reply)
			default:
				state.Ledgers[op.Key()] = record.Ledger(op.Reply)
			}
		}
	}
	return state, nil
}

func writtenKeys(ops []*record.Op) map[string]bool {
	keys := map[string]bool{activeQueue: true}
	for _, op := range ops {
		if op.IsWrite() {
			keys[op.Key()] = true
		}
		for _, queued := range op.Queued {
			keys[queued[1]] = true
		}
	}
	return keys
}

func readAll(recorder *record.Recorder, node cluster.Node, reads []*record.Op) error {
	failure := "no connection"
	for range 10 {
		if c := connect(recorder, node, "audit-final", record.Plain, 2); c != nil {
			c.exchange(30*time.Second, reads...)
			c.close()
			failure = ""
			for _, op := range reads {
				if op.Error != "" {
					failure, op.Error = op.Error, ""
				}
			}
			if failure == "" {
				return nil
			}
		}
		time.Sleep(time.Second)
	}
	return fmt.Errorf("%s cannot be read after the faults: %s", node.Name, failure)
}
