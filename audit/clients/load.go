package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"waybill/audit/cluster"
	"waybill/audit/record"
)

// Load is what all sessions share.
type Load struct {
	recorder *record.Recorder
	nodes    []cluster.Node
	routers  map[string]*redis.ClusterClient
	seed     uint64
	group    sync.WaitGroup

	numbers, tokens atomic.Int64
	// Counts of commands, by which keys are retired before they grow large.
	hotAppends, coldAppends, smallCommands atomic.Int64
	abandoned                              atomic.Bool
}

// role is some sessions that each repeat one step, in each of some styles.
type role struct {
	step   func(*session)
	each   int
	styles []style
}

var writingStyles = []style{steady, roaming, pooled, hopping, hopping}

var clusterStyles = []style{routed, unrouted}

var roles = []role{
	{(*session).mix, 8, writingStyles},
	{(*session).mix, 4, []style{holding, impatient}},
	{(*session).pipelineAcrossShards, 12, []style{streaming, strictStreaming}},
	{(*session).pipelineAcrossShards, 6, []style{strict}},
	{(*session).mix, 4, []style{strict}},
	{(*session).hopAcrossShards, 16, []style{steady, dripping}},
	{(*session).hopAcrossShards, 4, []style{roaming, pooled, holding}},
	{(*session).pipelineAcrossShards, 6, []style{dripping}},
	{(*session).giveUpWaiting, 120, []style{steady}},
	{(*session).read, 4, []style{steady, roaming, pooled, hopping, hopping, readOnly}},
	{(*session).readBack, 8, []style{hopping}},
	{(*session).readHotKeys, 3, []style{steady, roaming, pooled, hopping, hopping, readOnly}},
	{(*session).writeOneSlot, 4, []style{steady, holding, streaming}},
	{(*session).produce, 3, []style{steady, roaming, pooled, holding}},
	{(*session).work, 8, writingStyles},
	{(*session).work, 4, []style{holding, impatient}},
	{(*session).pushFlood, 4, []style{steady}},
	{(*session).popFlood, 8, []style{steady}},
	{(*session).visit, 1, []style{steady}},
	{(*session).small, 5, []style{steady, hopping}},
	{(*session).sweepLedgers, 1, []style{steady, roaming}},
	{(*session).scan, 1, []style{roaming}},
	{(*session).takeTurns, 1, []style{steady}},
	{(*session).watchExpiry, 2, []style{steady, roaming, hopping}},
	{(*session).watchLongExpiry, 4, []style{hopping}},
	{(*session).mix, 8, []style{unrouted}},
	{(*session).pipelineAcrossShards, 6, clusterStyles},
	{(*session).hopAcrossShards, 8, clusterStyles},
	{(*session).writeOneSlot, 6, clusterStyles},
	{(*session).readBack, 6, clusterStyles},
	{(*session).read, 4, clusterStyles},
	{(*session).produce, 2, clusterStyles},
	{(*session).work, 6, clusterStyles},
	{(*session).small, 2, clusterStyles},
	{(*session).scanMasters, 2, []style{routed}},
	{(*session).fillShard, 1, []style{steady}},
	{(*session).outrunDisk, 1, []style{steady}},
	{(*session).addBallast, 2, []style{steady}},
}

// rudeRoles hang up on purpose, so a calm run leaves them out.
var rudeRoles = []role{{(*session).requeueLostPop, 8, []style{roaming}}}

// flushingRoles run instead of the others, whose judges need keys that last.
var flushingRoles = []role{
	{(*session).small, 16, []style{hopping}},
	{(*session).flush, 1, []style{roaming}},
	{(*session).addBallast, 2, []style{steady}},
}

// Options shape the load.
type Options struct {
	Seed     uint64
	Scale    int  // multiplies the sessions
	Calm     bool // no client hangs up in the middle of a command
	Flushing bool
}

// Start writes the fixed keys, and then runs the sessions until ctx ends.
func Start(ctx context.Context, recorder *record.Recorder, nodes []cluster.Node, options Options) *Load {
	load := &Load{recorder: recorder, nodes: nodes, routers: newRouters(nodes), seed: options.Seed}
	load.newSession(steady).writeFixedKeys()
	cast := roles
	if options.Flushing {
		cast = flushingRoles
	} else if !options.Calm {
		cast = slices.Concat(roles, rudeRoles)
	}
	for _, role := range cast {
		for _, style := range role.styles {
			if options.Calm && style == impatient {
				continue
			}
			for range role.each * options.Scale {
				s := load.newSession(style)
				load.group.Go(func() {
					defer s.hangUp()
					for ctx.Err() == nil {
						role.step(s)
					}
				})
			}
		}
	}
	return load
}

// Wait lets the sessions finish their steps. After the limit they give up on a dead cluster.
func (l *Load) Wait(limit time.Duration) {
	defer time.AfterFunc(limit, func() { l.abandoned.Store(true) }).Stop()
	l.group.Wait()
}

func (l *Load) newSession(style style) *session {
	id := l.next()
	return &session{Load: l, id: id, style: style, random: rand.New(rand.NewPCG(l.seed, uint64(id)))}
}

func (l *Load) next() int { return int(l.numbers.Add(1)) }

// token is a string that the run uses only once.
func (l *Load) token() string {
	return fmt.Sprintf("%0*s", record.TokenBytes, strconv.FormatInt(l.tokens.Add(1), 36))
}
