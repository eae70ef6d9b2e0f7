// A job queue on Waybill with go-redis. Usage: go run . [--plain] NODE [NODE ...]
//
// A NODE is HOST:PORT, or cluster:HOST:PORT,HOST:PORT,... with the cluster addresses of one region.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

const (
	jobCount = 40
	leaseMs  = 10_000
	// The {tag} keeps these keys in one slot, so that a job can move between them atomically.
	tag   = "{jobs-go}"
	ready = tag + ":ready"
	taken = tag + ":taken"
)

// By default go-redis sends a command again after a timeout or a dropped connection, which would
// push a job twice, or pop two and return one.
func connect(address string) redis.UniversalClient {
	if addresses, isCluster := strings.CutPrefix(address, "cluster:"); isCluster {
		return redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: strings.Split(addresses, ","),
			// By default it sends a command again after a timeout or a dropped connection.
			MaxRedirects: -1,
			ReadTimeout:  5 * time.Second,
			// No node sends MOVED, so only this brings it back to a node that has returned.
			ClusterStateReloadInterval: 5 * time.Second,
		})
	}
	return redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: 5 * time.Second})
}

func send(client redis.UniversalClient, command []any) (any, error) {
	request := redis.NewCmd(context.Background(), command...)
	if command[0] == "WB.ONCE" {
		request.SetFirstKeyPos(3) // A cluster client chooses the node by this argument.
	}
	_ = client.Process(context.Background(), request)
	return request.Result()
}

var passingCodes = regexp.MustCompile(`^(TRYAGAIN|UNKNOWN)\b`)

func retry(client redis.UniversalClient, command ...any) any {
	return repeat(client, func() (any, error) { return send(client, command) })
}

// repeat makes a request until it is answered. Only for one that is harmless to repeat.
func repeat(client redis.UniversalClient, request func() (any, error)) any {
	deadline := time.Now().Add(time.Minute) // Well within the five minutes that WB.ONCE remembers.
	for {
		reply, err := request()
		if err == nil || errors.Is(err, redis.Nil) {
			return reply
		}
		var fromServer redis.Error
		passing := !errors.As(err, &fromServer) || passingCodes.MatchString(err.Error())
		if !passing || time.Now().After(deadline) {
			log.Fatal(err)
		}
		if cluster, isCluster := client.(*redis.ClusterClient); isCluster {
			cluster.ReloadState(context.Background())
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// once gives a write an id, with which it runs exactly once however often it is sent.
func once(command ...any) []any {
	return append([]any{"WB.ONCE", tag + rand.Text()}, command...)
}

func produce(client redis.UniversalClient) string {
	job := "job:" + rand.Text()
	// A transaction may span shards, but a cluster client would refuse to send it.
	_, isCluster := client.(*redis.ClusterClient)
	if isCluster {
		job = tag + job
	}
	save := once("HSET", job, "state", "queued", "to", "someone@example.com")
	push := once("RPUSH", ready, job)
	if isCluster {
		// It might send a pipeline's parts side by side.
		retry(client, save...)
		retry(client, push...)
		return job
	}
	// In a pipeline both take one commit, and the push fails if the save does.
	repeat(client, func() (any, error) {
		ctx := context.Background()
		return client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			pipeline.Do(ctx, save...)
			pipeline.Do(ctx, push...)
			return nil
		})
	})
	return job
}

func work(client redis.UniversalClient, stop *atomic.Bool) {
	for !stop.Load() {
		// If the reply is lost or this worker dies, the job comes back when its lease ends.
		leases, _ := retry(client, "WB.TAKE", ready, taken, leaseMs, "BLOCK", 1000).([]any)
		for _, lease := range leases {
			token, job := lease.([]any)[0], lease.([]any)[1].(string)
			// The hash was written in another region, but before the push, so it can be seen here.
			if retry(client, "HGET", job, "to") != "someone@example.com" {
				log.Fatalf("%v has no details", job)
			}
			repeat(client, func() (any, error) { return nil, book(client, token, job) })
		}
	}
}

func book(client redis.UniversalClient, token any, job string) error {
	ctx := context.Background()
	_, err := client.TxPipelined(ctx, func(transaction redis.Pipeliner) error {
		transaction.Do(ctx, "WB.DONE", taken, token)
		transaction.HIncrBy(ctx, job, "runs", 1)
		transaction.HSet(ctx, job, "state", "done")
		return nil
	})
	if err != nil && strings.Contains(err.Error(), "STALE") {
		return nil // It was booked already, or another worker has it now. Nothing has changed.
	}
	return err
}

// workPlainly prints jobs until it pops "stop". One whose reply is lost goes to the unclaimed ledger.
func workPlainly(client redis.UniversalClient) {
	for {
		// A repeat is a new pop, so it needs no WB.ONCE.
		popped, ok := retry(client, "BLPOP", tag+":plain", 1).([]any)
		if !ok {
			continue
		}
		if popped[1] == "stop" {
			return
		}
		fmt.Println(popped[1])
		time.Sleep(200 * time.Millisecond) // The real work goes here.
	}
}

func runBatch(producer redis.UniversalClient) []string {
	queued := make(chan string)
	for range jobCount {
		go func() { queued <- produce(producer) }()
	}
	jobs := make([]string, jobCount)
	for i := range jobs {
		jobs[i] = <-queued
		for retry(producer, "HGET", jobs[i], "state") != "done" {
			time.Sleep(50 * time.Millisecond)
		}
	}
	return jobs
}

func main() {
	logging.Disable() // It would log every failed dial, and each command reports its own error.
	addresses := os.Args[1:]
	if len(addresses) == 0 {
		log.Fatal("usage: go run . [--plain] NODE [NODE ...]")
	}
	var stop atomic.Bool
	var workers sync.WaitGroup
	if addresses[0] == "--plain" {
		for _, address := range addresses[1:] {
			workers.Go(func() { workPlainly(connect(address)) })
		}
		workers.Wait()
		return
	}
	for _, address := range addresses {
		workers.Go(func() { work(connect(address), &stop) })
	}

	producer := connect(addresses[0])
	jobs := runBatch(producer)
	for retry(producer, "GET", "repeat") != nil {
		jobs = append(jobs, runBatch(producer)...)
	}
	stop.Store(true)
	workers.Wait()
	for _, job := range jobs {
		if runs := retry(producer, "HGET", job, "runs"); runs != "1" {
			log.Fatalf("%s ran %v times", job, runs)
		}
	}
	fmt.Printf("go-redis: %d jobs done, each once\n", len(jobs))
}
