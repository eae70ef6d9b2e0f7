// The audit records what clients send to a Waybill cluster and get back while it fails, and checks the record against PROMISES.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
)

func main() {
	var names []string
	each(profiles, func(p Profile) { names = append(names, p.name) })
	chosen := flag.String("profile", strings.Join(names, ","), "the profiles to run")
	seed := flag.Int64("seed", 1, "chooses the faults and the commands, though not their timing")
	seconds := flag.Int("seconds", 0, "how long each profile's load lasts (default: until each of its faults has struck once)")
	port := flag.Int("port", 18000, "the first of the 154 ports to use")
	commit := flag.String("commit", "majority", "the cluster's commit rule: majority or nearest")
	flag.Usage = func() {
		fmt.Println("run [OPTIONS], or run RECORD... to check records again. Exits with 1 if a promise is broken, and 2 if it cannot tell.")
		flag.PrintDefaults()
	}
	flag.Parse()
	stopOnSignal()

	total := NewReport()
	for _, path := range flag.Args() {
		total.Add(judge(path, path))
	}
	for _, name := range strings.Split(*chosen, ",") {
		if flag.NArg() > 0 {
			break
		}
		if !slices.Contains(names, name) {
			giveUp("there is no profile %q", name)
		}
		profile, dir := profiles[slices.Index(names, name)], must(os.MkdirTemp("", "audit-"+name+"-"))
		if *seconds > 0 {
			profile.seconds = *seconds
		}
		title := fmt.Sprintf("%s, seed %d", name, *seed)
		if *commit != "majority" {
			profile.settings = append(slices.Clone(profile.settings), fmt.Sprintf("tuning.commit = %q", *commit))
			title += ", commit " + *commit
		}
		report := judge(title, Record(profile, dir, *port, *seed))
		if total.Add(report); report.IsClean() {
			os.RemoveAll(dir)
		} else {
			os.RemoveAll(dir + "/cluster/data")
			fmt.Printf("  The record and the nodes' logs are in %s\n", dir)
		}
	}
	if total.PrintVerdicts(); !total.IsClean() {
		os.Exit(1)
	}
}

func judge(title, path string) *Report {
	history := Load(path)
	report := Check(history)
	report.PrintRun(title, history)
	return report
}

var (
	cleanUps    []func()
	cleanUpLock sync.Mutex
)

func atExit(cleanUp func()) {
	cleanUpLock.Lock()
	defer cleanUpLock.Unlock()
	cleanUps = append(cleanUps, cleanUp)
}

func giveUp(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "cannot tell: "+format+"\n", args...)
	cleanUpLock.Lock()
	each(cleanUps, func(cleanUp func()) { cleanUp() })
	os.Exit(2)
}

func stopOnSignal() {
	signals := make(chan os.Signal, 1)
	signal.Ignore(syscall.SIGPIPE)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	go func() { giveUp("got %v", <-signals) }()
}
