package main

// Clients that send each command to the cluster and to a real Redis, on keys of their own, and compare the replies.

import (
	"fmt"
	"os/exec"
	"reflect"
	"slices"
	"strings"
)

const (
	redisNode  = "redis"
	spreadTwin = "spread:"
)

// In these, K is a key, W a word and N a number. Keys are shared among the types, and a word may stand for a number, so many replies are errors.
var twinCommands = strings.Split("SET K W,SET K N,SET K W NX GET,GET K,GETDEL K,APPEND K W,STRLEN K,GETRANGE K N N,SETRANGE K N W,INCRBY K N,INCRBY K W,DECR K,"+
	"INCRBYFLOAT K N,MSET K W K N,MGET K K,SETBIT K N 1,BITCOUNT K,DEL K,DEL K K,EXISTS K K,TYPE K,RENAME K K,RENAMENX K K,COPY K K,PERSIST K,TTL K,"+
	"RPUSH K W W W,LPUSH K N,LPUSHX K W,LPOP K,RPOP K N,LLEN K,LRANGE K N N,LINDEX K N,LSET K N W,LREM K N W,LTRIM K N N,LINSERT K BEFORE W W,LPOS K W RANK N,"+
	"LMOVE K K LEFT RIGHT,RPOPLPUSH K K,LMPOP 2 K K RIGHT COUNT N,HSET K W N,HSET K W,HSETNX K W W,HGET K W,HMGET K W W,HDEL K W,HLEN K,HINCRBY K W N,"+
	"SADD K W W,SREM K W,SCARD K,SMISMEMBER K W W,SMOVE K K W,SUNIONSTORE K K K,SINTERCARD 2 K K,ZADD K N W N W,ZADD K GT CH N W,ZADD K W W,ZINCRBY K N W,"+
	"ZRANGE K N N WITHSCORES,ZRANGEBYSCORE K N N,ZRANK K W,ZSCORE K W,ZREM K W,ZPOPMIN K N,ZREMRANGEBYRANK K N N,ZUNIONSTORE K 2 K K,"+
	"MULTI ; RPUSH K W ; INCR K ; LPOP K ; EXEC,MULTI ; DEL K ; ZADD K N W ; ZCARD K ; EXEC", ",")

func twins(r *Run) {
	redis := exec.Command("redis-server", "--bind", "127.0.0.1", "--port", fmt.Sprint(r.sparePort), "--save", "", "--dir", r.dir)
	must(0, redis.Start())
	r.helpers = append(r.helpers, redis)
	probe := r.NewClient(redisNode)
	probe.insist("started", "PING")
	probe.Close()
	r.Spawn(96, "", func(c *Client) {
		tag, isSpread := c.Unique(), c.Intn(2) == 0
		for range 200 {
			cmd := c.twinCommand(tag, isSpread)
			if op := c.Hop().Do("twin", cmd...); op.Refused() || isSpread && op.CrossedSlots() {
				continue
			} else if op.Failed("UNKNOWN", "BROKEN") || r.isOver.Load() {
				return // What its keys hold is no longer known.
			}
			if c.node = redisNode; c.Do("twin", cmd...).Failed("UNSENT", "BROKEN") {
				giveUp("redis-server does not answer")
			}
		}
	})
}

// twinCommand gives a command whose keys share a slot, or are spread over the shards.
func (c *Client) twinCommand(tag string, isSpread bool) []string {
	cmd := strings.Fields(pick(c.Rand, twinCommands))
	for i, word := range cmd {
		switch word {
		case "K":
			cmd[i] = fmt.Sprintf("twin{%s}%d", tag, c.Intn(4))
			if isSpread {
				cmd[i] = fmt.Sprintf("%s%s/%d", spreadTwin, tag, c.Intn(4))
			}
		case "W":
			cmd[i] = pick(c.Rand, words("a", "b", "cd", "", "7"))
		case "N":
			cmd[i] = pick(c.Rand, words("-2", "-1", "0", "1", "2", "5"))
		}
	}
	return cmd
}

// WasRedisError says that the op got an error which `as-redis` judges.
func (op *Op) WasRedisError() bool {
	isSpread := slices.ContainsFunc(op.Cmd, func(word string) bool { return strings.HasPrefix(word, spreadTwin) })
	return op.Role == "twin" && (op.Failed("ERR", "WRONGTYPE") || isSpread && op.CrossedSlots())
}

// CrossedSlots says that a request was refused for its keys' slots, and is not one of those that take any keys.
func (op *Op) CrossedSlots() bool {
	return strings.Contains(op.Err, "CROSSSLOT") && !slices.Contains(words("MSET", "MGET", "DEL", "EXISTS", "RENAME", "RENAMENX", "COPY"), op.Cmd[0])
}

func checkTwins(h *History, r *Report) {
	last := map[int]*Op{}
	for _, op := range h.Of("twin") {
		if ours := last[op.Client]; op.Node == redisNode {
			r.Expect("as-redis", ours.Err == op.Err && reflect.DeepEqual(ours.Reply, op.Reply), ours.Got, "%v, but %v", ours, op)
		}
		last[op.Client] = op
	}
}
