package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"waybill/audit/record"
)

// chain is one append-only key. Version n is the key after its nth token.
type chain struct {
	value    string
	versions map[string]int // by token
	writers  []*effect      // by version; none for 0
	accesses []access
}

// access is an effect that made a version, or saw it.
type access struct {
	*effect
	version int
	wrote   bool
}

type chains map[string]*chain

func (c *court) judgeChains() {
	all := chains{}
	for key, value := range c.final.Strings {
		if key[0] == record.Chain {
			all[key] = c.parseChain(key, value)
		}
	}
	for _, e := range c.effects {
		if e.Family() == record.Chain && e.Args[0] != "WATCH" {
			c.placeInChains(all, e)
		}
	}
	for key, chain := range all {
		if slices.Contains(chain.writers[1:], nil) {
			c.breach(Values, key+" ends with a token that nobody appended to it")
			continue
		}
		c.orderChain(chain)
		c.judgeFreshness(chain)
	}
}

func (c *court) parseChain(key, value string) *chain {
	parsed := &chain{value: value, versions: map[string]int{}, writers: []*effect{nil}}
	for bytes := range slices.Chunk([]byte(value), record.TokenBytes) {
		if parsed.versions[string(bytes)] != 0 {
			c.breach(Once, fmt.Sprintf("%s was appended to %s twice", bytes, key))
		}
		parsed.versions[string(bytes)] = len(parsed.writers)
		parsed.writers = append(parsed.writers, nil)
	}
	return parsed
}

func (all chains) get(key string) *chain {
	if all[key] == nil {
		all[key] = &chain{writers: []*effect{nil}}
	}
	return all[key]
}

// steps splits an effect into single-key commands, with their replies if it ran and was answered.
func (e *effect) steps() (commands [][]string, replies []any) {
	switch e.Args[0] {
	case "EXEC":
		commands = e.Queued
	case "MGET":
		for _, key := range e.Args[1:] {
			commands = append(commands, []string{"GET", key})
		}
	default:
		if e.answer != nil {
			replies = []any{e.answer.Reply}
		}
		return [][]string{e.Args}, replies
	}
	if e.answer != nil {
		replies, _ = e.answer.Reply.([]any)
	}
	return commands, replies
}

func (c *court) placeInChains(all chains, e *effect) {
	commands, replies := e.steps()
	appends, landed := 0, 0
	for index, command := range commands {
		chain := all.get(command[1])
		if command[0] != "APPEND" {
			if index < len(replies) {
				c.placeRead(chain, e, command[0], replies[index])
			}
			continue
		}
		appends++
		version := chain.versions[command[2]]
		if version == 0 {
			continue
		}
		landed++
		chain.writers[version] = e
		chain.accesses = append(chain.accesses, access{e, version, true})
		if index < len(replies) && replies[index] != strconv.Itoa(version*record.TokenBytes) {
			c.breach(Values, fmt.Sprintf("the reply does not fit version %d, which this write made", version), e.answer)
		}
		if e.Watched != nil && e.Watched.Key == command[1] {
			if c.Evidence[Watch]++; e.Watched.Length != (version-1)*record.TokenBytes {
				c.breach(Watch, fmt.Sprintf("the key was %d bytes long when watched, and changed", e.Watched.Length), e.shown())
			}
		}
	}
	if appends > 0 {
		c.judgeFate(e, appends, landed, replies != nil)
	}
}

// judgeFate compares what a client was told of a write with how many of its parts left a trace.
func (c *court) judgeFate(e *effect, parts, landed int, acknowledged bool) {
	c.applied[e] = landed > 0
	if parts > 1 {
		if c.Evidence[Atomic]++; landed != 0 && landed != parts {
			c.breach(Atomic, "half applied", e.shown())
		}
	}
	if acknowledged {
		if c.Evidence[Saved]++; landed == 0 {
			c.breach(Saved, "an acknowledged write is gone", e.answer)
		}
	} else if e.refused() || e.answer != nil { // The latter is an EXEC that WATCH aborted.
		if c.Evidence[Refusals]++; landed > 0 {
			c.breach(Refusals, "a refused write was applied", e.shown())
		}
	}
}

func (c *court) placeRead(chain *chain, e *effect, name string, reply any) {
	c.Evidence[Values]++
	text, _ := reply.(string)
	length, possible := len(text), strings.HasPrefix(chain.value, text)
	if name == "STRLEN" {
		length, _ = strconv.Atoi(text)
		possible = length <= len(chain.value)
	}
	if !possible || length%record.TokenBytes != 0 {
		c.breach(Values, "the key's final history never had this value", e.answer)
		return
	}
	chain.accesses = append(chain.accesses, access{e, length / record.TokenBytes, false})
}

// orderChain puts each access after the write that it saw or followed, and each read before the
// write that it missed.
func (c *court) orderChain(chain *chain) {
	for _, a := range chain.accesses {
		seen := a.version
		if a.wrote {
			seen--
		} else if seen+1 < len(chain.writers) {
			c.order.add(a.Op, chain.writers[seen+1].Op, "missed")
		}
		if seen > 0 {
			c.order.add(chain.writers[seen].Op, a.Op, "was seen by")
		}
	}
}

// judgeFreshness holds accesses against real time. A version that any client had been shown was
// committed by then.
func (c *court) judgeFreshness(chain *chain) {
	shown := slices.SortedFunc(slices.Values(chain.accesses), func(a, b access) int { return cmp.Compare(a.latest(), b.latest()) })
	newest := slices.Clone(shown)
	for index := 1; index < len(newest); index++ {
		if newest[index].version < newest[index-1].version {
			newest[index] = newest[index-1]
		}
	}
	for _, a := range chain.accesses {
		if a.mayBeStale() {
			continue
		}
		c.Evidence[RealTime]++
		count := sort.Search(len(shown), func(index int) bool { return shown[index].latest() >= a.Call })
		if count == 0 {
			continue
		}
		if before := newest[count-1]; before.version > a.version || a.wrote && before.version == a.version {
			what := fmt.Sprintf("version %d had been shown, and then came version %d", before.version, a.version)
			c.breach(RealTime, what, before.answer, a.shown())
		}
	}
}
