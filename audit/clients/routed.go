package clients

import (
	"context"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"

	"waybill/audit/cluster"
	"waybill/audit/record"
)

// newRouters returns, for each region, the one cluster client that an application there would have.
func newRouters(nodes []cluster.Node) map[string]*redis.ClusterClient {
	seeds := map[string][]string{}
	for _, node := range nodes {
		seeds[node.Region] = append(seeds[node.Region], node.ClusterAddr)
	}
	routers := map[string]*redis.ClusterClient{}
	for region, addresses := range seeds {
		routers[region] = redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: addresses, MaxRetries: -1, DialerRetries: 1, PoolSize: 200,
			ReadTimeout: patience, WriteTimeout: patience, ContextTimeoutEnabled: true,
			MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
		})
		routers[region].OnNewNode(func(node *redis.Client) { node.AddHook(freshErrors{}) })
	}
	return routers
}

// freshErrors makes each command show the outcome of its last attempt. If a connection breaks after
// a redirect, go-redis otherwise leaves the earlier MOVED on commands that it has since sent again.
type freshErrors struct{}

func (freshErrors) DialHook(next redis.DialHook) redis.DialHook { return next }

func (freshErrors) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (freshErrors) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, commands []redis.Cmder) error {
		for _, command := range commands {
			command.SetErr(nil)
		}
		return next(ctx, commands)
	}
}

// unrepeated follows redirects, but is not sent again after an error or a broken connection.
type unrepeated struct{ *redis.Cmd }

func (unrepeated) NoRetry() bool { return true }

// sendRouted gives a pipeline to the cluster client of any region. The client splits it among
// nodes, so each slot's commands are recorded as a session of their own.
func (s *session) sendRouted(ops []*record.Op) *record.Op {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	node := s.anyNode()
	pipeline := s.routers[node.Region].Pipeline()
	results := make([]*redis.Cmd, len(ops))
	for index, op := range ops {
		results[index] = redis.NewCmd(ctx, arguments(op.Words())...)
		_ = pipeline.Process(ctx, unrepeated{results[index]})
	}
	call := s.recorder.Now()
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	returned := s.recorder.Now()

	parts := map[string][]*record.Op{}
	for index, op := range ops {
		takeResult(op, results[index])
		slot := record.Tag(op.Words()[1])
		parts[slot] = append(parts[slot], op)
	}
	for _, part := range parts {
		id := s.next()
		for _, op := range part {
			op.Session, op.Batch, op.Node, op.Mode = id, id, node.Name, record.Routed
			op.Opened, op.Call, op.Return = call, call, returned
		}
		s.recorder.Add(part)
	}
	last := ops[len(ops)-1]
	if last.Error != "" {
		s.rest(60 * time.Millisecond)
	}
	return last
}

// scanMasters walks the fixed keys as go-redis's guide says to, on each master in parallel. It
// records the whole walk as one SCAN.
func (s *session) scanMasters() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	node, id := s.anyNode(), s.next()
	op := &record.Op{Args: []string{"SCAN", "0"}, Session: id, Batch: id, Node: node.Name, Mode: record.Routed, Call: s.recorder.Now()}
	var mutex sync.Mutex
	page := []any{"0"}
	err := s.routers[node.Region].ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		keys := master.Scan(ctx, 0, string(record.Fixed)+"*", 500).Iterator()
		for keys.Next(ctx) {
			mutex.Lock()
			page = append(page, keys.Val())
			mutex.Unlock()
		}
		return keys.Err()
	})
	result := redis.NewCmdResult(nil, err)
	if err == nil {
		result.SetVal(page)
	}
	takeResult(op, result)
	op.Return = s.recorder.Now()
	s.recorder.Add([]*record.Op{op})
	s.rest(200 * time.Millisecond)
}
