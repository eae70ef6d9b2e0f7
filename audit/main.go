// The audit breaks a local cluster under load, and judges what its clients saw. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"waybill/audit/clients"
	"waybill/audit/cluster"
	"waybill/audit/judge"
	"waybill/audit/record"
)

var (
	program  = flag.String("waybill", "waybill", "the program to audit")
	seed     = flag.Uint64("seed", rand.Uint64N(1e9), "chooses the settings, the faults and the commands, but not their timing")
	duration = flag.Duration("duration", 3*time.Minute, "how long the faults go on")
	shards   = flag.Int("shards", 3, "shards, each with a node in each of four regions")
	scale    = flag.Int("scale", 1, "multiplies the sessions")
	port     = flag.Int("port", 0, "the cluster's first port, or 0 for any free ones")
	faults   = flag.String("faults", strings.Join(cluster.FaultNames(), ","), "the faults to draw from, or none, or "+cluster.RollBack+" or "+cluster.WrongClocks+" to see the audit fail")
	rtt      = flag.String("rtt", "60,80,150,140,100,150", "the round trips, as for waybill local up")
	setting  = flag.String("set", "", "more lines for the cluster file, with ; between them")
	flushing = flag.Bool("flush", false, "run FLUSHALL all the time, with the only load that can be judged beside it")
	keep     = flag.Bool("keep", false, "keep the record, logs and disks even if all is well")
	again    = flag.String("judge", "", "only judge this record.jsonl again")
)

// The documents say that the ledger has an item "within about 5 s".
const ledgerDelay = 8 * time.Second

func main() {
	flag.Parse()
	passed, err := audit()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(2)
	}
	if !passed {
		os.Exit(1)
	}
}

func audit() (passed bool, err error) {
	if *again != "" {
		history, err := record.Load(*again)
		return err == nil && judge.Judge(history).Print(os.Stdout), err
	}
	var names []string
	if *faults != "none" {
		names = strings.Split(*faults, ",")
	}
	for _, name := range names {
		if !cluster.IsFatal(name) && !slices.Contains(cluster.FaultNames(), name) {
			return false, fmt.Errorf("there is no fault called %q", name)
		}
	}
	dir, err := os.MkdirTemp("", "waybill-audit-")
	if err != nil {
		return false, err
	}
	file, err := os.Create(filepath.Join(dir, "report.txt"))
	if err != nil {
		return false, err
	}
	defer file.Close()
	report := io.MultiWriter(os.Stdout, file)
	history, err := run(dir, names, report)
	if err != nil {
		return false, err
	}
	passed = judge.Judge(history).Print(report)
	if passed && !*keep {
		return true, os.RemoveAll(dir)
	}
	fmt.Println("The record, logs and disks are in", dir)
	return passed, history.Save(filepath.Join(dir, "record.jsonl"))
}

// settings make checkpoints, digests and full shards frequent. Most seeds also make nearly every return a slow
// copy of state; the rest leave it to the log.
func settings() []string {
	options := []string{"--port", fmt.Sprint(*port), "--rtt", *rtt, "--jitter", "4",
		"--set", `limits.max_memory = "32 MiB"`,
		"--set", `storage.log_size = "4 MiB"`, "--set", `storage.digest_interval = "2s"`}
	if *seed%3 != 0 {
		options = append(options, "--set", `tuning.retain_for_peers = "256 KiB"`, "--set", `storage.transfer_rate = "8 MiB"`)
	}
	for line := range strings.FieldsFuncSeq(*setting, func(r rune) bool { return r == ';' }) {
		options = append(options, "--set", strings.TrimSpace(line))
	}
	return options
}

func run(dir string, faults []string, report io.Writer) (_ *record.History, err error) {
	interrupted, stopListening := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopListening()
	fmt.Fprintf(report, "Seed %d: %d shards for %v in %s, with %s\n", *seed, *shards, *duration, dir, strings.Join(settings(), " "))
	c, err := cluster.Up(*program, filepath.Join(dir, "cluster"), *shards, settings())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Down()) }()
	recorder := record.NewRecorder()
	for _, node := range c.Nodes {
		recorder.History.Nodes = append(recorder.History.Nodes, node.Name)
	}

	loading, stopLoad := context.WithCancel(interrupted)
	defer stopLoad()
	load := clients.Start(loading, recorder, c.Nodes, clients.Options{Seed: *seed, Scale: *scale, Calm: faults == nil, Flushing: *flushing})
	counted := make(chan map[string]float64, 1)
	go func() { counted <- c.Count(loading) }()
	striking, stopFaults := context.WithTimeout(interrupted, *duration)
	defer stopFaults()
	cluster.Strike(striking, c, recorder, *seed, faults, report)
	<-striking.Done()
	if interrupted.Err() != nil {
		return nil, errors.New("interrupted")
	}
	// The load goes on, since a cluster must heal under it.
	if closed := c.AwaitHealth(time.Minute); closed != nil {
		recorder.Trouble("a minute after the last fault, these still take no writes: %v", closed)
	}
	stopLoad()
	load.Wait(30 * time.Second)
	time.Sleep(ledgerDelay)
	inspect(c, recorder, report)
	counters := <-counted
	fmt.Fprint(report, "In their metrics, at least:")
	for _, name := range []string{"checkpoints"} {
		fmt.Fprintf(report, " %.0f %s", counters[name], name)
	}
	fmt.Fprintln(report)
	return &recorder.History, nil
}

// inspect records the final state in each region, and what the logs say.
func inspect(c *cluster.Cluster, recorder *record.Recorder, report io.Writer) {
	recorder.History.Final = map[string]*record.State{}
	for index, region := range cluster.Regions {
		state, err := clients.ReadFinal(recorder, c.Nodes[index**shards])
		if err != nil {
			recorder.Trouble("%v", err)
			continue
		}
		recorder.History.Final[region] = state
	}
	for _, line := range slices.Concat(c.LogLines("panicked"), c.LogLines("REPLICAS DIFFER")) {
		recorder.Trouble("%s", line)
	}
	fmt.Fprint(report, "\nIn the nodes' logs:")
	for _, event := range []string{"started", "suspected", "opened", "needs_checkpoint", "installed"} {
		fmt.Fprintf(report, " %d %s", len(c.LogLines(`event="`+event+`"`)), event)
	}
	fmt.Fprintln(report)
}
