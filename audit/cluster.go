package main

// The cluster under test: one process for each node, by way of `waybill local`.

import (
	"crypto/tls"
	"crypto/x509"
	_ "embed"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const shards = 3

// runFolder stands in a setting for the folder of the run.
const runFolder = "(folder)"

var regions = []string{"us-east", "us-west", "eu", "ap"}

//go:embed shim/clocks.c
var shimSource string

type Cluster struct {
	dir       string
	env       []string
	addrs     map[string]listed
	tls       *tls.Config // If it is set, clients also log in
	helpers   []*exec.Cmd // Other programs, which end with the cluster
	spares    int         // In each region
	sparePort int         // The first of three that the cluster does not use
	lock      sync.Mutex  // Over `waybill local`, which takes one order at a time, and over the clocks' files
}

func program() string {
	if path := os.Getenv("WAYBILL"); path != "" {
		return must(filepath.Abs(path))
	}
	return must(filepath.Abs("target/release/waybill"))
}

func StartCluster(dir string, port int, profile Profile) *Cluster {
	c := &Cluster{dir: dir, sparePort: port + 150, spares: profile.spares}
	spare := listed{Addr: fmt.Sprint("127.0.0.1:", c.sparePort)}
	c.addrs = map[string]listed{restoredNode: spare, redisNode: spare, joinedNode: spare}
	must(0, os.MkdirAll(dir+"/clocks", 0o755))
	must(0, os.Mkdir(dir+"/store", 0o755))
	must(0, os.Symlink("store", dir+"/archive"))
	if profile.shim {
		build := exec.Command("cc", "-shared", "-fPIC", "-O2", "-o", dir+"/shim.so", "-xc", "-", "-ldl")
		build.Stdin, build.Stderr = strings.NewReader(shimSource), os.Stderr
		must(0, build.Run())
		c.env = []string{"LD_PRELOAD=" + dir + "/shim.so", "CLOCKS=" + dir + "/clocks"}
	}
	options := words("--detach", "--shards", fmt.Sprint(shards), "--port", fmt.Sprint(port), "--set", `storage.digest_interval = "5s"`)
	for _, setting := range profile.settings {
		options = append(options, "--set", strings.ReplaceAll(setting, runFolder, dir))
	}
	if c.spares > 0 {
		options = append(options, "--spares", fmt.Sprint(c.spares))
	}
	if profile.isSecured {
		c.env = append(c.env, "WAYBILL_PASSWORD="+password)
		options = append(options, "--tls", "--set", users(passwordHash()))
	}
	atExit(func() { await(10*sec, c.lock.TryLock); c.Stop() }) // The lock is kept, so that no fault starts a node again.
	must(0, c.Local("up", options...))
	for _, node := range c.listing() {
		c.addrs[node.Name] = node
	}
	if profile.isSecured {
		c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
		c.tls.RootCAs.AppendCertsFromPEM(must(os.ReadFile(dir + "/cluster/certs/ca.pem")))
	}
	return c
}

// password opens only the audit's own clusters, which listen on the loopback address.
const password = "the-password-of-the-audit"

func passwordHash() string {
	command := exec.Command(program(), "hash-password")
	command.Stdin = strings.NewReader(password + "\n")
	return strings.TrimSpace(string(must(command.Output())))
}

func (c *Cluster) Stop() {
	each(c.helpers, func(helper *exec.Cmd) { helper.Process.Kill(); helper.Wait() })
	c.waybill("local", "fault", "--dir", c.dir+"/cluster", "kill", "all")
	c.waybill("local", "down", "--dir", c.dir+"/cluster")
}

func (c *Cluster) waybill(args ...string) ([]byte, error) { return c.command(args...).CombinedOutput() }

func (c *Cluster) command(args ...string) *exec.Cmd {
	command := exec.Command(program(), args...)
	command.Env = append(os.Environ(), c.env...)
	return command
}

func (c *Cluster) Local(verb string, args ...string) error {
	c.lock.Lock()
	defer c.lock.Unlock()
	if output, err := c.waybill(append(words("local", verb, "--dir", c.dir+"/cluster"), args...)...); err != nil {
		return fmt.Errorf("waybill local %s %v: %v: %s", verb, args, err, output)
	}
	return nil
}

// Nodes are named like "eu-2", which begins as shard 2's replica in eu, or like "eu-spare-0".
func (c *Cluster) Nodes() []string { return c.machinesOf(regions...) }

func (c *Cluster) machinesOf(regions ...string) []string {
	machines := nodesOf(regions...)
	for _, region := range regions {
		for i := range c.spares {
			machines = append(machines, fmt.Sprint(region, "-spare-", i))
		}
	}
	return machines
}

// nodesOf gives the regions' seats, which are named for their first holders.
func nodesOf(regions ...string) (nodes []string) {
	for _, region := range regions {
		for shard := range shards {
			nodes = append(nodes, fmt.Sprint(region, "-", shard))
		}
	}
	return nodes
}

func regionOf(node string) string { return strings.TrimSuffix(node[:len(node)-2], "-spare") }
func shardOf(node string) int     { return number(node[len(node)-1:]) }

func (c *Cluster) Data(node string) string { return c.dir + "/cluster/data/" + node }

func (c *Cluster) Log(node string) string { return c.dir + "/cluster/logs/" + node + ".log" }

type listed struct {
	Name, Addr  string
	ClusterAddr string `json:"cluster_addr"`
	Pid         int
}

func (c *Cluster) listing() (nodes []listed) {
	c.lock.Lock()
	defer c.lock.Unlock()
	must(0, json.Unmarshal(must(os.ReadFile(c.dir+"/cluster/nodes.json")), &nodes))
	return nodes
}

func (c *Cluster) pid(node string) int {
	nodes := c.listing()
	return nodes[slices.IndexFunc(nodes, func(n listed) bool { return n.Name == node })].Pid
}

func (c *Cluster) Signal(node string, signal syscall.Signal) {
	if c.States(node) != "" {
		syscall.Kill(c.pid(node), signal)
	}
}

// States has a letter for each of the node's threads, such as T for one that is stopped. It is empty if the node has ended.
func (c *Cluster) States(node string) (states string) {
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", c.pid(node)))) {
		stat, _ := os.ReadFile(path)
		if _, rest, ok := strings.Cut(string(stat), ") "); ok && rest[0] != 'Z' {
			states += rest[:1]
		}
	}
	return states
}

// IsWhole says whether every replica has caught up, for then any region could be spared.
func (c *Cluster) IsWhole() (bool, string) {
	for _, region := range regions[:2] {
		if output, err := c.waybill("status", "--dir", c.dir+"/cluster", "--timeout", "700", "--can-stop", region); err != nil {
			return false, string(output)
		}
	}
	return true, ""
}

// ShiftClocks adds to a node's wall clock and its monotonic clock.
func (c *Cluster) ShiftClocks(node string, wall, mono Time) {
	c.editClocks(node, func(orders []byte) {
		for i, by := range []Time{wall, mono} {
			binary.LittleEndian.PutUint64(orders[8*i:], binary.LittleEndian.Uint64(orders[8*i:])+uint64(by))
		}
	})
}

// StallThread holds a node's thread of that name at its next look at a clock. An empty name lets it go.
func (c *Cluster) StallThread(node, thread string) {
	c.editClocks(node, func(orders []byte) { copy(orders[16:], thread+strings.Repeat("\x00", 16)) })
}

func (c *Cluster) editClocks(node string, edit func(orders []byte)) {
	c.lock.Lock()
	defer c.lock.Unlock()
	file, orders := must(os.OpenFile(c.dir+"/clocks/"+node, os.O_RDWR, 0)), make([]byte, 32)
	defer file.Close()
	must(file.ReadAt(orders, 0))
	edit(orders)
	must(file.WriteAt(orders, 0))
}

func await(limit Time, isReached func() bool) bool {
	for end := time.Now().Add(limit); !isReached(); time.Sleep(min(limit/300, 200*ms)) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}
