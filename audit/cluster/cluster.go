// Package cluster runs a local cluster and breaks it, with only what an operator has: the
// `waybill local` and `waybill status` commands, signals, the logs and the data folders.
package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

var Regions = []string{"us-east", "us-west", "eu", "ap"}

type Node struct {
	Name, Region, Addr string
	ClusterAddr        string `json:"cluster_addr"`
	Pid                int
}

type Cluster struct {
	Program, Dir string
	Shards       int
	Nodes        []Node
}

// Up starts a cluster in dir, passing options on to `waybill local up`.
func Up(program, dir string, shards int, options []string) (*Cluster, error) {
	c := &Cluster{Program: program, Dir: dir, Shards: shards}
	wrapper, err := wrapProgram(program, c.clockFolder())
	if err != nil {
		return nil, err
	}
	args := append([]string{"local", "up", "--dir", dir, "--detach", "--program", wrapper, "--shards", fmt.Sprint(shards)}, options...)
	if _, err := c.run(args...); err != nil {
		return nil, err
	}
	c.Nodes, err = c.currentNodes()
	return c, err
}

func (c *Cluster) Down() error {
	_, err := c.run("local", "down", "--dir", c.Dir)
	return err
}

func (c *Cluster) fault(args ...string) error {
	_, err := c.run(append([]string{"local", "fault", "--dir", c.Dir}, args...)...)
	return err
}

func (c *Cluster) run(args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, c.Program, args...)
	var complaint strings.Builder
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("waybill %s: %w: %s", strings.Join(args, " "), err, complaint.String())
	}
	return output, err
}

func (c *Cluster) currentNodes() (nodes []Node, err error) {
	text, err := os.ReadFile(filepath.Join(c.Dir, "nodes.json"))
	if err != nil {
		return nil, err
	}
	return nodes, json.Unmarshal(text, &nodes)
}

// pid is 0 for a node that does not run.
func (c *Cluster) pid(name string) int {
	nodes, _ := c.currentNodes()
	for _, node := range nodes {
		if node.Name == name {
			return node.Pid
		}
	}
	return 0
}

func (c *Cluster) dataFolder(node string) string { return filepath.Join(c.Dir, "data", node) }

func (c *Cluster) logFile(node string) string { return filepath.Join(c.Dir, "logs", node+".log") }

// openLanes names the nodes that `waybill status` shows as caught up and taking writes.
func (c *Cluster) openLanes() map[string]bool {
	// The exit code tells the cluster's health, so only the output matters.
	output, _ := c.run("status", "--dir", c.Dir, "--json", "--timeout", "1000")
	var status struct {
		Shards []struct {
			Lanes []struct{ Node, State string }
		}
	}
	open := map[string]bool{}
	if json.Unmarshal(output, &status) == nil {
		for _, shard := range status.Shards {
			for _, lane := range shard.Lanes {
				open[lane.Node] = lane.State == "open"
			}
		}
	}
	return open
}

// AwaitHealth waits for every lane to be open, and names those that never were.
func (c *Cluster) AwaitHealth(limit time.Duration) (closed []string) {
	for deadline := time.Now().Add(limit); ; time.Sleep(300 * time.Millisecond) {
		open := c.openLanes()
		closed = nil
		for _, node := range c.Nodes {
			if !open[node.Name] {
				closed = append(closed, node.Name)
			}
		}
		if closed == nil || time.Now().After(deadline) {
			return closed
		}
	}
}

// LogLines returns the lines of all nodes' logs that contain the text.
func (c *Cluster) LogLines(text string) (lines []string) {
	for _, node := range c.Nodes {
		log, _ := os.ReadFile(c.logFile(node.Name))
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, text) {
				lines = append(lines, node.Name+": "+strings.TrimSpace(line))
			}
		}
	}
	return lines
}
