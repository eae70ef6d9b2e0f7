package main

// Scripts and transactions that remove a job, meet something that Redis would run and Waybill refuses, and then push the job.
// Each job must end in exactly one place. The ledger does not count, since no request returns a job.

import (
	"fmt"
	"slices"
	"strings"
)

const (
	stepQueue, stepSet, stepDone = "{h}queue", "{h}set", "{h}done"
	otherSlot                    = "{other}done"
)

// refusedCommands pass a limit, or are missing. The first stands for no obstacle, which leaves only OOM.
var refusedCommands = []string{
	"EXISTS {h}text",
	"VCARD {h}absent", "SRANDMEMBER {h}large -100000000", "SETRANGE {h}long 67108864 x", "SETBIT {h}long 536870912 1",
	"BITFIELD {h}long SET u8 536870912 1", "LCS {h}text {h}text LEN", "SORT {h}absent BY weight:*", "COPY {h}text {h}copy DB 1",
	"MOVE {h}absent 1", "INFO server", "MEMORY STATS", "LASTSAVE", "PFSELFTEST", "XACK {h}absent group 0-1",
	"EXISTS " + otherSlot,
}

var refusedLua = []string{
	"redis.call('SELECT', 1) redis.call('EXISTS', KEYS[1]) redis.call('SELECT', 0)",
	"load(function() end)",
	"local _ = ('a'):rep(201):match(('a?'):rep(201))",
	`cmsgpack.unpack(('\145'):rep(1001) .. '\1')`,
}

// obstacle gives Lua that ends the script if it is refused, with an error or without one.
func (c *Client) obstacle() string {
	args := "'" + strings.ReplaceAll(pick(c.Rand, refusedCommands), " ", "', '") + "'"
	switch c.Intn(6) {
	case 0:
		return ""
	case 1:
		return pick(c.Rand, refusedLua)
	case 2:
		return "if not pcall(function() " + pick(c.Rand, append(words("redis.call("+args+")"), refusedLua...)) + " end) then return 0 end"
	case 3:
		return "local reply = redis.pcall(" + args + ") if type(reply) == 'table' and reply.err then return 0 end"
	}
	return "redis.call(" + args + ")"
}

// stepPush gives Lua that pushes `job`, sometimes on a key of another slot that the script has not declared.
func (c *Client) stepPush() string {
	return fmt.Sprintf(" redis.%s('RPUSH', %s, job) return 1", pick(c.Rand, words("call", "pcall")), pick(c.Rand, words("KEYS[1]", "KEYS[1]", "'"+otherSlot+"'")))
}

func refusedSteps(r *Run) {
	each(words(stepQueue, stepDone, otherSlot), func(key string) { r.AtEnd("final.step", "LRANGE", key) })
	r.AtEnd("final.step", "SMEMBERS", stepSet)
	each(words(stepQueue, stepSet), func(key string) { r.AtEnd("final.step", "WB.UNCLAIMED", key) })
	setUps := [][]string{words("SET", "{h}text", strings.Repeat("t", 3000))}
	for member := range 26_000 {
		if member%2000 == 0 {
			setUps = append(setUps, words("SADD", "{h}large"))
		}
		setUps[len(setUps)-1] = append(setUps[len(setUps)-1], fmt.Sprint(member))
	}
	r.setUp("step.set-up", setUps)

	r.Spawn(6, "", func(c *Client) {
		c.Do("step.add", "RPUSH", stepQueue, c.Unique())
		c.Do("step.move", "EVAL", "local job = redis.call('LPOP', KEYS[2]) if not job then return 0 end "+c.obstacle()+c.stepPush(), "2", stepDone, stepQueue)
	})
	waiting := make(chan string, 1000) // Jobs are added ahead of time, so that some are there when the shard is full.
	r.Spawn(8, "", func(c *Client) {
		if job := c.Unique(); c.Do("step.add", "SADD", stepSet, job).Done() {
			select {
			case waiting <- job:
			default:
			}
		}
	})
	r.Spawn(6, "", func(c *Client) {
		select {
		case job := <-waiting:
			steps := [][]string{words("SREM", stepSet, job), words("EVAL", "local job = ARGV[1] "+c.obstacle()+c.stepPush(), "1", stepDone, job)}
			if c.Intn(3) == 0 {
				steps = [][]string{steps[0], strings.Fields(pick(c.Rand, refusedCommands)), words("RPUSH", stepDone, job)}
			}
			if c.Intn(2) == 0 {
				slices.Reverse(steps)
			}
			c.Multi("step.move", steps...)
		default:
			c.Nap(100 * ms)
		}
	})
}

// WasProvoked says that the op got a refusal that it asked for.
func (op *Op) WasProvoked() bool {
	return op.Role == "step.move" && op.Failed("ERR", "CROSSSLOT", "EXECABORT", "TOOCOSTLY") || op.Role == "runaway" && op.Failed("TOOCOSTLY") || op.WasStale() ||
		op.Role == "token.rename" && op.Err == "ERR no such key" || op.Role == "slotted.other" && op.Failed("ERR")
}

func checkSteps(h *History, r *Report) {
	where := map[string][]string{}
	for _, command := range words("LRANGE", "SMEMBERS") {
		for key, jobs := range h.Final("final.step", command) {
			each(jobs, func(job any) { where[text(job)] = append(where[text(job)], key) })
		}
	}
	moves := groupBy(h.Of("step.move"), func(op *Op) string {
		if at := slices.Index(op.Cmd, "SREM"); at >= 0 {
			return op.Cmd[at+2]
		}
		return ""
	})
	for _, add := range h.Of("step.add") {
		job := add.Cmd[2]
		r.Expect("whole-step", len(where[job]) == 1 || len(where[job]) == 0 && !add.Done(), add.Got, "the job of %v is in %v, after %v", add, where[job], moves[job])
		for _, move := range moves[job] {
			isUntouched := slices.Equal(where[job], words(stepSet))
			if move.Refused() {
				r.Expect("refusals", isUntouched, move.Got, "the job of %v is in %v", move, where[job])
			} else if move.WasProvoked() || slices.ContainsFunc(list(move.Reply), isError) {
				r.Expect("whole-step", isUntouched, move.Got, "part of %v was refused, and its job is in %v", move, where[job])
			}
		}
	}
}
