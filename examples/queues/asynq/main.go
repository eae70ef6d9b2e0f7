// Asynq: `go run . work`, `produce` or `features`. ../README.md describes the job.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hibiken/asynq"
)

var folder = os.Getenv("JOB_FOLDER")

func record(event, name string) {
	events, err := os.OpenFile(filepath.Join(folder, "events"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	defer events.Close()
	fmt.Fprintf(events, "%s %s %s %f\n", event, name, os.Getenv("REGION"), float64(time.Now().UnixMicro())/1e6)
}

func perform(_ context.Context, task *asynq.Task) error {
	name := string(task.Payload())
	marker := filepath.Join(folder, name)
	if _, err := os.Stat(marker); err != nil && strings.HasPrefix(name, "retried") {
		record("failed", name)
		return errors.Join(errors.New("the first attempt fails"), os.WriteFile(marker, nil, 0o644))
	}
	record("ran", name)
	return nil
}

func enqueue(client *asynq.Client, name string) {
	options := []asynq.Option{asynq.MaxRetry(1)}
	if strings.HasPrefix(name, "delayed") {
		options = append(options, asynq.ProcessIn(2*time.Second))
	}
	if _, err := client.Enqueue(asynq.NewTask("example", []byte(name)), options...); err != nil {
		log.Println(name, err)
		record("error", name)
		return
	}
	record("queued", name)
}

func main() {
	parsed, err := asynq.ParseRedisURI(os.Getenv("REDIS_URL"))
	if err != nil {
		log.Fatal(err)
	}
	redis := parsed.(asynq.RedisClientOpt)
	redis.ReadTimeout = 700 * time.Second
	if len(os.Args) > 1 && os.Args[1] == "features" {
		tryFeatures(redis)
	}
	if len(os.Args) > 1 && os.Args[1] == "work" {
		soon := func(int, error, *asynq.Task) time.Duration { return time.Second }
		server := asynq.NewServer(redis, asynq.Config{Concurrency: 10, RetryDelayFunc: soon})
		if err := server.Run(asynq.HandlerFunc(perform)); err != nil {
			log.Fatal(err)
		}
		return
	}
	client := asynq.NewClient(redis)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		go enqueue(client, lines.Text())
	}
}
