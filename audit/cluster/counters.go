package cluster

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"
)

var (
	httpLine = regexp.MustCompile(`(?m)^http = "(.+)"$`)
	sample   = regexp.MustCompile(`(?m)^waybill_(\w+)_total\{.*\} (\S+)$`)
)

// Count adds up all nodes' counters until ctx ends, to show which paths the load took. It is a
// lower bound, since a node that is killed takes its last second with it.
func (c *Cluster) Count(ctx context.Context) map[string]float64 {
	config, _ := os.ReadFile(filepath.Join(c.Dir, "cluster.toml"))
	totals := map[string]float64{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, address := range httpLine.FindAllSubmatch(config, -1) {
		group.Go(func() {
			last := map[string]float64{}
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				for name, value := range scrape(string(address[1])) {
					if value < last[name] { // It was restarted.
						last[name] = 0
					}
					mutex.Lock()
					totals[name] += value - last[name]
					mutex.Unlock()
					last[name] = value
				}
			}
		})
	}
	group.Wait()
	return totals
}

// scrape returns nothing for a node that is down, and no zeros, which a stalled one may report.
func scrape(address string) map[string]float64 {
	client := http.Client{Timeout: time.Second}
	response, err := client.Get("http://" + address + "/metrics")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	counters := map[string]float64{}
	for _, match := range sample.FindAllSubmatch(text, -1) {
		if value, _ := strconv.ParseFloat(string(match[2]), 64); value > 0 {
			counters[string(match[1])] += value
		}
	}
	return counters
}
