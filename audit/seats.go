package main

// Who holds each seat, as `waybill nodes` tells it, and the checks of how seats change hands.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

const replaceAfter = 4 * sec

var quickSpares = words(fmt.Sprintf("fleet.replace_after = %q", replaceAfter), "fleet.max_missing = 1")

// machine is one line of a survey. In the record it is a list of these four.
type machine struct {
	Name, State, Seat string
	Generation        int
}

// holders has the latest holder of each seat that any survey has shown.
type holders struct {
	sync.Mutex
	bySeat map[string]machine
}

func (r *Run) holder(seat string) string {
	r.holders.Lock()
	defer r.holders.Unlock()
	if it, isKnown := r.holders.bySeat[seat]; isKnown {
		return it.Name
	}
	return seat
}

func seatsOf(shard int) (seats []string) {
	each(regions, func(region string) { seats = append(seats, fmt.Sprint(region, "-", shard)) })
	return seats
}

func surveys(r *Run) {
	r.holders.bySeat = map[string]machine{}
	r.survey()
	r.SpawnAt("", "", func(*Client) { r.survey(); time.Sleep(250 * ms) })
}

// appenders write to every shard through every machine, with replies that give each write's place.
func appenders(r *Run) {
	r.Probe(100*ms, func(c *Client) { c.Do("append", c.Append("log{"+pick(c.Rand, tagOfShard)+"}seated")...) })
}

func (r *Run) survey() (machines []machine) {
	op, rows := &Op{Role: "survey", Cmd: words("nodes"), Sent: r.Now()}, []any{}
	output, err := r.command("nodes", "--dir", r.dir+"/cluster", "--json", "--timeout", "1000").Output()
	if err != nil { // No node answers.
		return nil
	}
	must(0, json.Unmarshal(output, &machines))
	r.holders.Lock()
	defer r.holders.Unlock()
	for _, it := range machines {
		if rows = append(rows, words(it.Name, it.State, it.Seat, fmt.Sprint(it.Generation))); it.Generation > r.holders.bySeat[it.Seat].Generation {
			r.holders.bySeat[it.Seat] = it
		}
	}
	op.Got, op.Reply = r.Now(), rows
	r.Write(line{Op: op})
	return machines
}

// isSeated says whether every seat has a holder that has settled, and every other machine is a spare.
func (r *Run) isSeated() (bool, string) {
	machines, counts := r.survey(), map[string]int{}
	each(machines, func(it machine) { counts[it.State]++ })
	return counts["holding"] == shards*len(regions) && counts["spare"] == r.Cluster.spares*len(regions), fmt.Sprint(machines)
}

// awaitSuccessor waits until another machine than these has settled in the seat.
func (r *Run) awaitSuccessor(seat string, gone ...string) {
	await(60*sec, func() bool {
		return slices.ContainsFunc(r.survey(), func(it machine) bool {
			return it.Seat == seat && it.State == "holding" && !slices.Contains(gone, it.Name)
		})
	})
}

func machinesIn(survey *Op) (machines []machine) {
	for _, row := range list(survey.Reply) {
		machines = append(machines, machine{text(list(row)[0]), text(list(row)[1]), text(list(row)[2]), number(list(row)[3])})
	}
	return machines
}

// unseatedIn gives the machines that certainly have no seat, since others have settled in all those of their region.
func unseatedIn(survey *Op) (names []string) {
	machines := machinesIn(survey)
	for _, it := range machines {
		isInDoubt := func(other machine) bool {
			return regionOf(other.Name) == regionOf(it.Name) && other.Seat != "" && other.State != "holding"
		}
		if it.Seat == "" && !slices.ContainsFunc(machines, isInDoubt) {
			names = append(names, it.Name)
		}
	}
	return names
}

// checkHolders needs each generation of a seat to have one holder, and a machine without a seat to serve nobody.
func checkHolders(h *History, r *Report) {
	surveys, names := h.Of("survey"), map[machine]string{}
	served := groupBy(slices.DeleteFunc(h.Of("append", "queue.", "count", "register"), func(op *Op) bool { return !op.Done() || op.Mode == "stale" }),
		func(op *Op) string { return op.Node })
	for i, survey := range surveys {
		for _, it := range machinesIn(survey) {
			if tenure := (machine{Seat: it.Seat, Generation: it.Generation}); it.Seat != "" {
				r.Expect("one-holder", names[tenure] == "" || names[tenure] == it.Name, survey.Got, "%v has the seat and generation of %s", it, names[tenure])
				names[tenure] = it.Name
			}
		}
		before := surveys[max(0, i-1)]
		for _, name := range unseatedIn(before) {
			if slices.Contains(unseatedIn(survey), name) {
				ops := slices.DeleteFunc(slices.Clone(served[name]), func(op *Op) bool { return op.Sent < before.Got || op.Got > survey.Sent })
				r.Expect("one-holder", len(ops) == 0, survey.Sent, "%s has no seat, and has answered %v", name, ops[:min(1, len(ops))])
			}
		}
	}
}

// mayUnseat says that the fault was an order to vacate the machine's seat, or that it silenced that machine for long enough, and not its neighbours.
func (f *Fault) mayUnseat(name string) bool {
	verb, _, _ := strings.Cut(f.Kind, "-")
	hasCompany := slices.ContainsFunc(f.Nodes, func(other string) bool { return other != name && regionOf(other) == regionOf(name) })
	return f.Struck(name) && (verb == "drain" || verb == "replace" || f.Deaf && !hasCompany && f.End-f.Begin >= replaceAfter)
}

// checkReplacements needs a seat to change hands if its machine is lost, and only for a reason.
func checkReplacements(h *History, r *Report) {
	surveys, latest := h.Of("survey"), map[string]machine{}
	for _, survey := range surveys {
		for _, it := range machinesIn(survey) {
			if old, isKnown := latest[it.Seat]; it.Seat != "" && (!isKnown || it.Generation > old.Generation) {
				hasReason := isKnown && slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.mayUnseat(old.Name) && f.During(survey.Sent-10*sec, survey.Got) })
				r.Expect("no-storm", !isKnown || hasReason, survey.Got, "%v has replaced %v for no reason", it, old)
				latest[it.Seat] = it
			}
		}
	}
	for _, f := range h.Faults {
		if strings.HasPrefix(f.Kind, "lose-") {
			isReplaced := slices.ContainsFunc(surveys, func(survey *Op) bool {
				return f.From < survey.Got && survey.Got <= f.To && slices.Contains(unseatedIn(survey), f.Nodes[0])
			})
			r.Expect("replaced", isReplaced, f.To, "no spare has settled in the seat of %s", f.Nodes[0])
		}
	}
}
