// Package clients is the load: applications on go-redis, set up as the documents say, each of
// which records all that it sends and gets.
package clients

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/go-redis/v9/maintnotifications"

	"waybill/audit/cluster"
	"waybill/audit/record"
)

func init() { logging.Disable() }

// connection is one TCP connection. go-redis may not replace it, since the judges must know which
// connection each command went over and when that opened.
type connection struct {
	client *redis.Client
	conn   *redis.Conn
	node   cluster.Node
	mode   record.Mode
	opened time.Duration
	broken bool
}

func connect(recorder *record.Recorder, node cluster.Node, name string, mode record.Mode, protocol int) *connection {
	var dialled atomic.Bool
	c := &connection{node: node, mode: mode, opened: recorder.Now()}
	address := node.Addr
	// A strict pipeline is never redirected, so either address must serve it.
	if mode == record.Unrouted || mode.IsStrict() && rand.IntN(3) == 0 {
		address = node.ClusterAddr
	}
	c.client = redis.NewClient(&redis.Options{
		Addr: address, ClientName: name, Protocol: protocol,
		MaxRetries: -1, DialerRetries: 1, PoolSize: 1,
		ReadTimeout: -1, WriteTimeout: -1, ContextTimeoutEnabled: true,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
		Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
			if dialled.Swap(true) {
				return nil, errors.New("the connection is gone")
			}
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil && mode == record.Dripped {
				socket = drip{socket}
			} else if err == nil && mode.Trickles() {
				socket = trickle{socket}
			}
			return socket, err
		},
	})
	c.conn = c.client.Conn()
	greeting := map[record.Mode][]string{
		record.Plain:          {"PING"},
		record.Unrouted:       {"PING"},
		record.Trickled:       {"PING"},
		record.StrictTrickled: {"PING"},
		record.Dripped:        {"PING"},
		record.ReadOnly:       {"READONLY"},
		record.Held:           {"WB.HOLD", fmt.Sprint(record.HoldLimit.Milliseconds())},
		record.Strict:         {"WB.HOLD", fmt.Sprint(record.HoldLimit.Milliseconds())},
	}[mode]
	op := command(greeting...)
	if c.exchange(time.Second, op); op.Error != "" {
		c.close()
		return nil
	}
	return c
}

// trickle makes commands arrive while those ahead of them are at any stage, as they do from a
// client that puts a whole application on one connection.
type trickle struct{ net.Conn }

func (t trickle) Write(pipeline []byte) (written int, err error) {
	for piece := range slices.Chunk(pipeline, 100) {
		if written > 0 {
			time.Sleep(rand.N(60 * time.Millisecond))
		}
		count, err := t.Conn.Write(piece)
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}

// drip sends one command at a time and waits for no reply. The pauses are on the scale of a trip
// inside a region, of a node's turn, or of a commit.
type drip struct{ net.Conn }

func (d drip) Write(pipeline []byte) (written int, err error) {
	longest := []time.Duration{time.Millisecond, 10 * time.Millisecond, 150 * time.Millisecond}[rand.IntN(3)]
	for written < len(pipeline) && err == nil {
		if written > 0 {
			time.Sleep(rand.N(longest))
		}
		piece, count := pipeline[written:], 0
		if end := bytes.Index(piece, []byte("\r\n*")); end >= 0 { // No argument starts with a star.
			piece = piece[:end+2]
		}
		count, err = d.Conn.Write(piece)
		written += count
	}
	return written, err
}

func (c *connection) close() {
	_ = c.conn.Close()
	_ = c.client.Close()
}

func command(args ...string) *record.Op { return &record.Op{Args: args} }

// exchange sends the ops as one pipeline, and fills in their replies.
func (c *connection) exchange(patience time.Duration, ops ...*record.Op) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	pipeline := c.conn.Pipeline()
	queue := func(words ...string) *redis.Cmd { return pipeline.Do(ctx, arguments(words)...) }
	if c.mode.IsStrict() {
		queue("WB.WRITES", "STRICT")
	}
	results := make([]*redis.Cmd, len(ops))
	for index, op := range ops {
		if op.Queued != nil {
			queue("MULTI")
			for _, queued := range op.Queued {
				queue(queued...)
			}
		}
		results[index] = queue(op.Words()...)
	}
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	for index, result := range results {
		c.broken = !takeResult(ops[index], result) || c.broken
	}
}

func arguments(words []string) []any {
	args := make([]any, len(words))
	for index, word := range words {
		args[index] = word
	}
	return args
}

// takeResult fills in the op's reply or error, and says whether the connection is still sound.
func takeResult(op *record.Op, result *redis.Cmd) bool {
	var fromServer redis.Error
	switch err := result.Err(); {
	case err == nil || errors.Is(err, redis.Nil):
		op.Reply = plain(result.Val())
	case errors.As(err, &fromServer):
		op.Error = fromServer.Error()
	case result.Val() != nil:
		// It was answered before the connection broke.
		op.Reply = plain(result.Val())
		return false
	default:
		op.Error = record.Broken + err.Error()
		return false
	}
	return true
}

func plain(reply any) any {
	switch reply := reply.(type) {
	case nil, string:
		return reply
	case int64:
		return strconv.FormatInt(reply, 10)
	case []any:
		for index := range reply {
			reply[index] = plain(reply[index])
		}
		return reply
	}
	return fmt.Sprint(reply)
}
