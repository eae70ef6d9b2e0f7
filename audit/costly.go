package main

// Scripts that are long, and one that is endless. They are held, so that each gets its shard's verdict however long it waits.

import (
	"regexp"
	"time"
)

// moveDue is like the script that moves Laravel's delayed jobs. Redis runs it in about 50 ms.
const moveDue = "for i = 1, 20000 do redis.call('ZADD', KEYS[1], i, 'job' .. i) end " +
	"local due = redis.call('ZRANGE', KEYS[1], 0, -1) redis.call('ZREMRANGEBYRANK', KEYS[1], 0, -1) return #due"

func costly(r *Run) {
	r.Spawn(1, "hold", func(c *Client) {
		c.patience = 90 * sec
		c.Hop().Do("costly.long", "EVAL", moveDue, "1", "{b}due")
		c.Hop().Do("runaway", "EVAL", runaway, "1", "log{r}", c.Append("log{r}")[2])
		time.Sleep(2 * sec)
	})
}

var costReasons = regexp.MustCompile("reply is too large|would hold up|too many steps")

func checkCosts(h *History, r *Report) {
	each(h.Of("costly.long"), func(op *Op) { r.Expect("long-script", op.Reply == "20000", op.Got, "%v", op) })
	for _, op := range h.Of("runaway", "step.move") {
		if op.Mode == "hold" || costReasons.MatchString(op.Err) {
			r.Expect("too-costly", op.Failed("TOOCOSTLY") || op.Cmd[0] == "MULTI" && op.Failed("EXECABORT"), op.Got, "%v", op)
		}
	}
}
