package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/hibiken/asynq"
)

const backlog = 2000

// must stops the feature that is being tried, if there is an error.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func expect[T comparable](found, wanted T) {
	if found != wanted {
		panic(fmt.Sprintf("found %v, and not %v", found, wanted))
	}
}

func until(isDone func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !isDone(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			panic("gave up waiting")
		}
	}
}

func attempt(name string, feature func()) (passed bool) {
	defer func() {
		if failure := recover(); failure != nil {
			fmt.Printf("FAILED %s: %v\n", name, failure)
		}
	}()
	feature()
	fmt.Println("ok", name)
	return true
}

func handle(ctx context.Context, task *asynq.Task) error {
	switch task.Type() {
	case "fail":
		return errors.New("doomed")
	case "wait":
		<-ctx.Done()
		return ctx.Err()
	}
	_, err := task.ResultWriter().Write(task.Payload())
	return err
}

// tryFeatures tries Asynq's other features, with the worker in another region than the client.
func tryFeatures(near asynq.RedisConnOpt) {
	far := must(asynq.ParseRedisURI(os.Getenv("WORKER_URL")))
	client, inspector := asynq.NewClient(near), asynq.NewInspector(near)
	keep := asynq.Retention(time.Hour)
	count := func(_ string, tasks []*asynq.Task) *asynq.Task {
		return asynq.NewTask("batch", fmt.Append(nil, len(tasks)), keep)
	}
	server := asynq.NewServer(far, asynq.Config{
		Queues:          map[string]int{"default": 2, "grouped": 1, "periodic": 1},
		GroupAggregator: asynq.GroupAggregatorFunc(count),
		GroupMaxSize:    3,
	})
	if err := server.Start(asynq.HandlerFunc(handle)); err != nil {
		log.Fatal(err)
	}
	enqueue := func(kind string, options ...asynq.Option) *asynq.TaskInfo {
		return must(client.Enqueue(asynq.NewTask(kind, []byte("payload"), keep), options...))
	}
	reach := func(task *asynq.TaskInfo, state asynq.TaskState) *asynq.TaskInfo {
		until(func() bool {
			task = must(inspector.GetTaskInfo(task.Queue, task.ID))
			return task.State == state
		})
		return task
	}
	completed := func(queue string) []*asynq.TaskInfo {
		tasks, _ := inspector.ListCompletedTasks(queue)
		return tasks
	}

	features := map[string]func(){
		"results": func() {
			expect(string(reach(enqueue("echo"), asynq.TaskStateCompleted).Result), "payload")
		},
		"unique tasks": func() {
			options := []asynq.Option{asynq.Unique(time.Hour), asynq.ProcessIn(time.Hour)}
			task := enqueue("unique", options...)
			_, err := client.Enqueue(asynq.NewTask("unique", []byte("payload")), options...)
			expect(errors.Is(err, asynq.ErrDuplicateTask), true)
			check(inspector.RunTask(task.Queue, task.ID))
			reach(task, asynq.TaskStateCompleted)
		},
		"archiving": func() {
			task := reach(enqueue("fail", asynq.MaxRetry(0)), asynq.TaskStateArchived)
			check(inspector.DeleteTask(task.Queue, task.ID))
		},
		"cancelling": func() {
			task := reach(enqueue("wait", asynq.MaxRetry(0)), asynq.TaskStateActive)
			until(func() bool {
				check(inspector.CancelProcessing(task.ID))
				return must(inspector.GetTaskInfo(task.Queue, task.ID)).State == asynq.TaskStateArchived
			})
		},
		"aggregation": func() {
			for range 3 {
				enqueue("part", asynq.Queue("grouped"), asynq.Group("parts"))
			}
			until(func() bool { return len(completed("grouped")) == 1 })
			expect(string(completed("grouped")[0].Result), "3")
		},
		"periodic tasks": func() {
			scheduler := asynq.NewScheduler(far, nil)
			must(scheduler.Register("@every 2s", asynq.NewTask("tick", nil, keep), asynq.Queue("periodic")))
			check(scheduler.Start())
			until(func() bool { return len(completed("periodic")) >= 2 && len(must(inspector.SchedulerEntries())) == 1 })
		},
		"statistics and pausing": func() {
			enqueue("echo", asynq.Queue("paused"))
			check(inspector.PauseQueue("paused"))
			info := must(inspector.GetQueueInfo("paused"))
			expect(info.Paused && info.Pending == 1 && info.MemoryUsage > 0, true)
			expect(len(must(inspector.History("paused", 7))), 7)
			until(func() bool { return len(must(inspector.Servers())) == 1 })
		},
		"running, archiving and deleting 2,000 tasks": func() {
			var producers sync.WaitGroup
			for range 100 {
				producers.Go(func() {
					for range backlog / 100 {
						enqueue("echo", asynq.Queue("unserved"), asynq.ProcessIn(time.Hour))
					}
				})
			}
			producers.Wait()
			expect(must(inspector.RunAllScheduledTasks("unserved")), backlog)
			must(inspector.ArchiveAllPendingTasks("unserved"))
			must(inspector.DeleteAllArchivedTasks("unserved"))
			check(inspector.DeleteQueue("unserved", false))
		},
	}
	status := 0
	for name, feature := range features {
		if !attempt(name, feature) {
			status = 1
		}
	}
	os.Exit(status)
}
