package judge

import (
	"slices"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"

	"waybill/audit/record"
)

const searchLimit = 10 * time.Second

// redisModel is one key as Redis has it: a list's items, or a string as a list of one.
var redisModel = porcupine.Model{
	Init: func() any { return []string{} },
	Step: func(state, input, output any) (bool, any) {
		after, reply := step(state.([]string), input.([]string))
		answer := output.(*record.Op)
		return answer == nil || slices.Equal(reply, record.Strings(answer.Reply)), after
	},
	Equal: func(a, b any) bool { return slices.Equal(a.([]string), b.([]string)) },
}

func step(before, command []string) (after, reply []string) {
	number := func(n int) []string { return []string{strconv.Itoa(n)} }
	head, tail := min(1, len(before)), max(0, len(before)-1)
	switch command[0] {
	case "GET", "LRANGE":
		return before, before
	case "SET":
		return command[2:], []string{"OK"}
	case "GETSET":
		return command[2:], before
	case "FLUSHALL":
		return nil, []string{"OK"}
	case "GETDEL":
		return nil, before
	case "SETNX":
		if len(before) > 0 {
			return before, number(0)
		}
		return command[2:], number(1)
	case "LLEN":
		return before, number(len(before))
	case "RPUSH":
		return slices.Concat(before, command[2:]), number(len(before) + 1)
	case "LPUSH":
		return slices.Concat(command[2:], before), number(len(before) + 1)
	case "LPOP":
		return before[head:], before[:head]
	case "RPOP":
		return before[:tail], before[tail:]
	case "BLPOP":
		if len(before) == 0 {
			return before, nil
		}
		return before[1:], []string{command[1], before[0]}
	}
	panic("no model of " + command[0])
}

func (e *effect) operation() porcupine.Operation {
	return porcupine.Operation{Input: e.Args, Output: e.answer, Call: int64(e.Call), Return: int64(e.latest()), Metadata: e.shown()}
}

// judgeSmallHistories lets porcupine search all orders of each small key's commands, which are
// writes and reads. One in doubt never returns, so it may also come after the end.
func (c *court) judgeSmallHistories() {
	histories := map[string][]porcupine.Operation{}
	for _, e := range c.effects {
		if family := e.Family(); family != record.SmallString && family != record.SmallList || e.refused() || e.IsRead() && e.answer == nil {
			continue
		}
		histories[e.Key()] = append(histories[e.Key()], e.operation())
	}
	undecided, flushes := 0, c.flushes()
	for key, history := range histories {
		history = withFlushes(history, flushes)
		end := c.finalRead(key)
		history = append(history, porcupine.Operation{
			Input: end.Args, Output: end, Call: int64(never) - 2, Return: int64(never) - 1, Metadata: end,
		})
		switch porcupine.CheckOperationsTimeout(redisModel, history, searchLimit) {
		case porcupine.Ok:
			c.Evidence[Porcupine]++
		case porcupine.Unknown:
			undecided++
		case porcupine.Illegal:
			var ops []*record.Op
			for _, operation := range history {
				ops = append(ops, operation.Metadata.(*record.Op))
			}
			c.breach(Porcupine, key+" is not linearizable", ops...)
		}
	}
	c.note("small histories that porcupine could not decide in %v: %d", searchLimit, undecided)
}

func (c *court) finalRead(key string) *record.Op {
	var values []any
	for _, value := range append(c.final.Lists[key], c.final.Strings[key]) {
		if value != "" {
			values = append(values, value)
		}
	}
	return &record.Op{Node: "the end", Args: []string{"GET", key}, Reply: values}
}
