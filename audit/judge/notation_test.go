package judge

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"waybill/audit/record"
)

var choice = regexp.MustCompile(`\[([^|]*)\|([^\]]*)\]`)

func choose(history string, side int) string {
	return choice.ReplaceAllString(history, fmt.Sprintf("${%d}", side+1))
}

// parse reads the notation of the planted histories. All clients are in eu, and `cut` isolates it.
func parse(text string) *record.History {
	final := &record.State{Strings: map[string]string{}, Lists: map[string][]string{}, Ledgers: map[string][]record.Unclaimed{}}
	history := &record.History{Nodes: []string{"us-east-0", "us-west-0", "eu-0", "ap-0"}, Final: map[string]*record.State{"eu": final}}
	for number, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		switch {
		case len(words) == 0:
		case words[0] == "cut":
			from, until := span(words[1])
			history.Faults = append(history.Faults, record.Fault{Began: from, From: from, Until: until, Ended: until,
				Cut: [][2]string{{"eu", "us-east"}, {"eu", "us-west"}, {"ap", "eu"}}})
		case words[1] == "differs":
			history.Final[words[0]] = &record.State{}
		case words[0] == "ledger":
			for entry := range slices.Chunk(words[3:], 2) {
				final.Ledgers[words[1]] = append(final.Ledgers[words[1]], record.Unclaimed{ID: "1", State: entry[0], Item: entry[1]})
			}
		case words[1] != "=":
			history.Ops = append(history.Ops, parsePipeline(number, line)...)
		case words[0][0] == record.Chain:
			final.Strings[words[0]] = tokens(words[2:]...)
		case words[0][0] == record.SmallString:
			final.Strings[words[0]] = words[2]
		default:
			final.Lists[words[0]] = words[2:]
		}
	}
	return history
}

func parsePipeline(batch int, line string) (ops []*record.Op) {
	head, commands, _ := strings.Cut(line, ":")
	words := strings.Fields(head)
	shared := record.Op{Session: integer(words[0]), Batch: batch, Node: "eu-0"}
	shared.Call, shared.Return = span(words[1])
	for _, option := range words[2:] {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "opened":
			shared.Opened = seconds(value)
		case "watched":
			shared.Watched = &record.Watch{Key: "c1", Length: integer(value)}
		default:
			shared.Mode = record.Mode(name)
		}
	}
	for exchange := range strings.SplitSeq(commands, ";") {
		op := shared
		command, reply, _ := strings.Cut(exchange, "->")
		parseCommand(&op, strings.Fields(command))
		parseReply(&op, strings.TrimSpace(reply))
		ops = append(ops, &op)
	}
	return ops
}

func parseCommand(op *record.Op, words []string) {
	for index, word := range words {
		if word == "APPEND" {
			words[index+2] = tokens(words[index+2])
		}
	}
	switch op.Args = words; words[0] {
	case "WB.ONCE":
		op.Once, op.Args = words[1], words[2:]
	case "EXEC":
		op.Args, op.Queued = words[:1], slices.Collect(slices.Chunk(words[1:], 3))
	}
}

func parseReply(op *record.Op, reply string) {
	if reply == "REVOKED" {
		op.Error = "ERR its item has been requeued or dropped since"
		return
	}
	if slices.Contains([]string{"TRYAGAIN", "OOM", "UNKNOWN", "ERR", "MOVED", "broken:"}, reply) {
		op.Error = reply + " why"
		return
	}
	var values []any
	for word := range strings.SplitSeq(reply, ",") {
		if values = append(values, word); word == "nil" {
			values[len(values)-1] = nil
		}
	}
	if op.Reply = values; len(values) == 1 {
		op.Reply = values[0]
	}
}

func tokens(letters ...string) (value string) {
	for _, letter := range letters {
		value += strings.Repeat(letter, record.TokenBytes)
	}
	return value
}

func integer(text string) int {
	number, err := strconv.Atoi(text)
	if err != nil {
		panic(err)
	}
	return number
}

func seconds(text string) time.Duration { return time.Duration(integer(text)) * time.Second }

func span(text string) (from, until time.Duration) {
	first, second, _ := strings.Cut(text, "-")
	return seconds(first), seconds(second)
}
