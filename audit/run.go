package main

// One run: start a cluster, load it, break it, heal it, restart it, and read what is left.

import (
	"bufio"
	"fmt"
	"math/rand"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type Run struct {
	*Cluster
	*Recorder
	Profile
	seed    int64
	ids     atomic.Int64
	isOver  atomic.Bool
	clients sync.WaitGroup
	atEnd   sync.Map
	finally []func()
	holders holders
}

func (r *Run) NextId() int { return int(r.ids.Add(1)) }

// Spawn starts clients, spread evenly over the nodes. Each repeats its step until the run is over.
func (r *Run) Spawn(count int, mode string, step func(c *Client)) {
	nodes, first := r.Nodes(), r.NextId()
	stride := 5
	if len(nodes)%stride == 0 {
		stride = 7
	}
	for i := range count {
		r.SpawnAt(nodes[(first+i*stride)%len(nodes)], mode, step)
	}
}

func (r *Run) SpawnAt(node, mode string, step func(c *Client)) {
	c := r.NewClient(node)
	c.mode = mode
	r.clients.Add(1)
	go func() {
		defer r.clients.Done()
		defer c.Close()
		for c.Nap(sec); !r.isOver.Load(); {
			step(c)
		}
	}()
}

// Probe has each node get a request at every interval, on a spare connection, even while it answers none.
// So a node that wakes up finds requests of every age.
func (r *Run) Probe(interval Time, step func(c *Client)) {
	for _, node := range r.Nodes() {
		idle := make(chan *Client, 40)
		for range cap(idle) {
			idle <- r.NewClient(node)
		}
		r.SpawnAt(node, "", func(*Client) {
			c := <-idle
			r.clients.Add(1)
			go func() { defer r.clients.Done(); step(c); idle <- c }()
			time.Sleep(interval)
		})
	}
}

// AtEnd has a command run in two regions after the last restart. LRANGE and WB.UNCLAIMED need only their key.
func (r *Run) AtEnd(role string, cmd ...string) { r.atEnd.Store(strings.Join(cmd, " "), role) }

// Finally has a workload finish its work after the last restart, before anything is read.
func (r *Run) Finally(finish func()) { r.finally = append(r.finally, finish) }

// drain has sound clients at every node repeat a step until it finds no work left, for a minute at most.
func (r *Run) drain(isDry func(c *Client) bool) {
	for _, seat := range slices.Repeat(nodesOf(regions...), 4) {
		r.clients.Add(1)
		go func(c *Client) {
			defer r.clients.Done()
			defer c.Close()
			await(60*sec, func() bool { return isDry(c) })
		}(r.NewClient(r.holder(seat)))
	}
	r.clients.Wait()
}

// Record makes one run, and returns the path of its record.
func Record(profile Profile, dir string, port int, seed int64) string {
	r, length := &Run{Cluster: StartCluster(dir, port, profile), Profile: profile, seed: seed}, Time(profile.seconds)*sec
	defer r.Stop()
	file := must(os.Create(dir + "/record.jsonl"))
	defer file.Close()
	r.Recorder = &Recorder{started: time.Now(), out: bufio.NewWriterSize(file, 1<<20)}
	r.Write(line{Profile: profile.name})
	each(profile.workloads, func(start workload) { start(r) })
	r.SpawnAt("", "", r.noteLag)

	time.Sleep(3 * sec)
	n, isWhole := Nemesis{r, rand.New(rand.NewSource(seed))}, true
	for turn := 0; isWhole && (r.Now() < length-4*sec || length == 0 && turn < len(profile.faults)); turn++ {
		profile.faults[(turn+int(seed))%len(profile.faults)](n)
		isWhole = r.recover()
		time.Sleep(between(n.dice, 0, sec))
	}
	time.Sleep(max(3*sec, length-r.Now()))
	r.isOver.Store(true)
	r.clients.Wait()
	if isWhole {
		r.lookAtCalendar()
		r.lookAtOwners()
		n.during(Fault{Kind: "last-restart", Nodes: r.Nodes(), Deaf: true}, 0, func() { n.order("kill", "all") }, func() { n.start("all") })
		isWhole = r.recover()
	}
	time.Sleep(7 * sec) // Items in doubt reach the ledger "within about 5 s".
	each(r.finally, func(finish func()) { finish() })
	readers := n.someRegions()
	if first, second := r.holder(readers[0]+"-0"), r.holder(readers[1]+"-1"); r.readAll(first, "") && r.readAll(second, "again.") {
		r.lookAtLedgerKeys(first)
		r.readHistory(first)
		r.readHistory(second)
		r.lookForLostJobs(r.holder(readers[2]+"-0"), r.holder(readers[3]+"-2"))
		r.Saw("settled", true, "")
	}
	if r.lookAtLogs(); r.isSecured {
		r.lookForSecrets()
	}
	must(0, r.out.Flush())
	return file.Name()
}

func (r *Run) noteLag(*Client) {
	before := r.Now()
	if time.Sleep(10 * ms); r.Now()-before > 100*ms {
		r.Write(line{Lag: &Lag{before, r.Now()}})
	}
}

// recover starts any node that has ended by itself, and waits until the cluster is whole.
func (r *Run) recover() bool {
	for _, node := range r.Nodes() {
		isRunning := r.States(node) != ""
		if r.Saw("no-crash", isRunning, "%s has ended by itself", node); !isRunning {
			r.Local("fault", "start", node)
		}
	}
	isWhole, why := false, ""
	await(60*sec, func() bool {
		if isWhole, why = r.IsWhole(); isWhole && r.Cluster.spares > 0 {
			isWhole, why = r.isSeated()
		}
		return isWhole
	})
	r.Saw("recovers", isWhole, "not whole after a minute: %s", why)
	return isWhole
}

// insist repeats a command that is safe to repeat.
func (c *Client) insist(role string, cmd ...string) (op *Op) {
	await(20*sec, func() bool { op = c.Do(role, cmd...); return op.Done() })
	return op
}

// setUp writes what a workload needs, with commands that are safe to repeat.
func (r *Run) setUp(role string, cmds [][]string) {
	c := r.NewClient(r.Nodes()[0])
	defer c.Close()
	for _, cmd := range cmds {
		if op := c.insist(role, cmd...); !op.Done() {
			giveUp("%v", op)
		}
	}
}

func (r *Run) readAll(node, prefix string) bool {
	c, last := r.NewClient(node), &Op{}
	defer c.Close()
	r.atEnd.Range(func(command, role any) bool {
		cmd, after := strings.Fields(command.(string)), "0"
		for from, isFull := 0, true; isFull; from += 20_000 {
			page := map[string][]string{"LRANGE": {fmt.Sprint(from), fmt.Sprint(from + 19_999)}, "WB.UNCLAIMED": {"20000", after}}[cmd[0]]
			last = c.insist(prefix+role.(string), append(cmd[:len(cmd):len(cmd)], page...)...)
			items := list(last.Reply)
			if isFull = page != nil && len(items) == 20_000; len(items) > 0 && cmd[0] == "WB.UNCLAIMED" { // Its pages also end at a size.
				isFull, after = true, text(list(items[len(items)-1])[0])
			}
		}
		return last.Done()
	})
	r.Saw("recovers", last.Done(), "a final read failed: %v", last.Err)
	return last.Done()
}

func (r *Run) lookAtLedgerKeys(node string) {
	c := r.NewClient(node)
	defer c.Close()
	op := c.insist("ledger-keys", "WB.UNCLAIMED")
	r.Saw("recovers", op.Done(), "a final read failed: %v", op.Err)
}

func (r *Run) lookAtCalendar() {
	for _, seat := range nodesOf(regions...) {
		node := r.holder(seat)
		c, off := r.NewClient(node), 0
		isRight := await(60*sec, func() bool {
			date := append(list(c.Do("calendar", "TIME").Reply), nil)[0]
			off = number(date) - int(time.Now().Unix())
			return -1 <= off && off <= 1
		})
		c.Close()
		if r.Saw("calendar", isRight, "TIME is %d s off at %s", off, node); !isRight {
			return
		}
	}
}

func (r *Run) lookAtLogs() {
	for _, node := range r.Nodes() {
		log := must(os.ReadFile(r.Log(node)))
		for check, pattern := range map[string]string{"no-crash": `.*panicked.*\n.*`, "agree": `(?i).*replicas.differ.*`} {
			found := regexp.MustCompile(pattern).Find(log)
			r.Saw(check, found == nil, "%s logged: %s", node, found)
		}
	}
}
