package main

// Running the checks, and turning their counts into a verdict for each row of PROMISES.md.

import (
	"cmp"
	_ "embed"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

//go:embed PROMISES.md
var promiseTable string

type Breach struct {
	At   Time
	Text string
}

type Report struct {
	profile     string
	ops, faults int
	checked     map[string]int
	breaches    map[string][]Breach
}

func NewReport() *Report { return &Report{checked: map[string]int{}, breaches: map[string][]Breach{}} }

// Expect counts one case of a check, and describes it if it is a breach.
func (r *Report) Expect(check string, ok bool, at Time, format string, args ...any) {
	if r.checked[check]++; !ok {
		r.breaches[check] = append(r.breaches[check], Breach{at, fmt.Sprintf(format, args...)})
	}
}

func Check(h *History) *Report {
	r := NewReport()
	r.profile, r.ops, r.faults = h.Profile, len(h.Ops), len(h.Faults)
	checks := []func(*History, *Report){checkCounters, checkRegisters, checkChains, checkOnceReplies, checkExpiry, checkPubsub, checkScans,
		checkHeld, checkErrors, checkDeadline, checkMinority, checkProgress, checkPoliteStop, checkBystanders, checkHotQueue, checkWaitingLine,
		checkTimeouts, checkClusterScans, checkStrangers, checkBackups, checkMemory,
		checkDisks, checkMetadata, checkGrowth, checkNeighbours, checkUsers, checkLives, checkRepeats, checkTwins,
		checkCache, checkCalm, checkHealed, checkCosts, checkPopsBeside, checkTrios, checkTokens, checkIdleWrites, checkSwaps, checkTurns,
		checkEviction, checkTracking, checkNotifications, checkFunctions, checkFields, checkUnheard, checkFleeting,
		checkHolders, checkReplacements, checkOrders, checkEdits, checkRestores, checkCoverage, checkContenders, checkIdsBySlot}
	for _, sight := range h.Sights {
		if sight.Check == "settled" { // Without the final contents, everything would look lost.
			checks = append(checks, checkQueue, checkLogs, checkPipelines, checkTransactions, checkOncePops, checkMembers, checkScheduler, checkAgreement,
				checkSteps, checkResets, checkLedgerKeys, checkLedgerFacts, checkHungWorkers, checkHistory, checkLeases, checkGroups,
				checkCrossings, checkSavedJobs, checkResends)
		} else {
			r.Expect(sight.Check, sight.OK, sight.At, "%s", sight.Text)
		}
	}
	each(checks, func(check func(*History, *Report)) { check(h, r) })
	return r
}

func (r *Report) IsClean() bool { return len(r.breaches) == 0 }

// Add counts a run's checks twice: by their names, and as "profile:name", for promises about one kind of fault.
func (r *Report) Add(run *Report) {
	r.ops, r.faults = r.ops+run.ops, r.faults+run.faults
	for check, count := range run.checked {
		for _, name := range words(check, run.profile+":"+check) {
			if r.checked[name] += count; run.breaches[check] != nil {
				r.breaches[name] = append(r.breaches[name], run.breaches[check]...)
			}
		}
	}
}

// PrintRun shows, for each check and each fault, the first breach that followed.
func (r *Report) PrintRun(title string, h *History) {
	done, kinds := 0, []string{}
	for _, op := range h.Ops {
		if op.Done() {
			done++
		}
	}
	each(h.Faults, func(f *Fault) { kinds = append(kinds, f.Kind) })
	fmt.Printf("%s: %d operations, %d without error; faults: %s\n", title, len(h.Ops), done, strings.Join(kinds, " "))
	for _, check := range slices.Sorted(maps.Keys(r.breaches)) {
		fmt.Printf("  BREACH of %s: %d in %d\n", check, len(r.breaches[check]), r.checked[check])
		slices.SortStableFunc(r.breaches[check], func(a, b Breach) int { return cmp.Compare(a.At, b.At) })
		shown := map[string]bool{}
		for _, breach := range r.breaches[check] {
			near := slices.DeleteFunc(slices.Clone(h.Faults), func(f *Fault) bool { return !f.During(breach.At-2*sec, breach.At+300*ms) })
			if faults := fmt.Sprint(near); !shown[faults] && len(shown) < 6 {
				shown[faults] = true
				fmt.Printf("    %s\n      near %s\n", breach.Text, faults)
			}
		}
	}
}

type Promise struct {
	id, text string
	checks   []string
}

func promises() (all []Promise) {
	for _, row := range regexp.MustCompile(`(?m)^\| ([BP]\d+) \| (.*?) \|.*\| (.*) \|$`).FindAllStringSubmatch(promiseTable, -1) {
		all = append(all, Promise{row[1], row[2], strings.Split(row[3], ", ")})
	}
	return all
}

func (r *Report) PrintVerdicts() {
	fmt.Printf("\n%d operations and %d faults. For each check: cases checked, or breaches/cases.\n", r.ops, r.faults)
	for _, promise := range promises() {
		verdict, counts := "unchecked", []string{}
		for _, check := range promise.checks {
			if breaches := len(r.breaches[check]); breaches > 0 {
				verdict, counts = "BROKEN", append(counts, fmt.Sprintf("%s %d/%d", strings.ToUpper(check), breaches, r.checked[check]))
			} else if r.checked[check] > 0 {
				verdict, counts = strings.Replace(verdict, "unchecked", "held", 1), append(counts, fmt.Sprint(check, " ", r.checked[check]))
			}
		}
		fmt.Printf("%-4s %-9s %-60.60s  %s\n", promise.id, verdict, promise.text, strings.Join(counts, ", "))
	}
}
