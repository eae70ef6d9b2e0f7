// Package judge holds a recorded history against the documented promises.
package judge

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"waybill/audit/record"
)

// Check is one way in which a promise could break. README.md says which promises each stands for.
type Check string

const (
	Saved       Check = "saved"
	PoppedOnce  Check = "popped-once"
	Accounted   Check = "accounted"
	Ledger      Check = "ledger"
	QueueOrder  Check = "queue-order"
	RealTime    Check = "real-time"
	Porcupine   Check = "porcupine"
	Values      Check = "values"
	SerialOrder Check = "serial-order"
	NoHoles     Check = "no-holes"
	LatePops    Check = "late-pops"
	Flush       Check = "flush"
	Atomic      Check = "atomic"
	Watch       Check = "watch"
	Once        Check = "once"
	Revoked     Check = "revoked"
	Resends     Check = "resends"
	Refusals    Check = "refusals"
	Errors      Check = "errors"
	Hold        Check = "hold"
	Minority    Check = "minority"
	CutOffReads Check = "cut-off-reads"
	Expiry      Check = "expiry"
	Scan        Check = "scan"
	Recovery    Check = "recovery"
)

// checks are in the order of the report, each with what its evidence counts.
var checks = []struct {
	Check
	evidence string
}{
	{Saved, "acknowledged writes looked for at the end"},
	{PoppedOnce, "items returned"},
	{Accounted, "acknowledged items traced"},
	{Ledger, "ledger entries seen"},
	{QueueOrder, "items and nils placed"},
	{RealTime, "writes, and reads without READONLY"},
	{Porcupine, "small histories"},
	{Values, "values and lengths read"},
	{SerialOrder, "dependencies"},
	{NoHoles, "writes behind a failed one"},
	{LatePops, "blocking pops in doubt, with a write behind them"},
	{Flush, "keys set beside a FLUSHALL"},
	{Atomic, "transactions"},
	{Watch, "watched transactions that ran"},
	{Once, "repeats answered"},
	{Revoked, "repeats refused after a requeue"},
	{Resends, "pipelines with writes behind a first TRYAGAIN"},
	{Refusals, "refused writes looked for"},
	{Errors, "errors"},
	{Hold, "held writes that waited over 1.5 s"},
	{Minority, "writes sent to a minority"},
	{CutOffReads, "reads without READONLY in a cut-off region"},
	{Expiry, "reads of expiring keys"},
	{Scan, "whole scans"},
	{Recovery, "regions compared"},
}

// Report has the verdicts, and notes on what is measured but not judged.
type Report struct {
	Evidence map[Check]int
	Breaches map[Check][]string
	Notes    []string
}

// court is what the checks share.
type court struct {
	*record.History
	*Report
	final   *record.State
	effects []*effect
	of      map[*record.Op]*effect
	batches [][]*record.Op
	// applied says, of writes that leave a trace, whether they did.
	applied map[*effect]bool
	order   graph
}

func Judge(history *record.History) *Report {
	c := &court{History: history, Report: &Report{Evidence: map[Check]int{}, Breaches: map[Check][]string{}},
		applied: map[*effect]bool{}}
	if c.judgeRecovery(); c.final == nil {
		return c.Report
	}
	c.gatherEffects()
	c.judgeErrors()
	c.judgeChains()
	c.judgeQueues()
	c.judgeSmallHistories()
	c.judgeHoles()
	c.judgeResends()
	c.judgeRevokedPops()
	c.judgeLatePops()
	c.judgeFlushes()
	c.judgeSerialOrder()
	c.judgeMinorities()
	c.judgeHeldWrites()
	c.judgeExpiry()
	c.judgeScans()
	c.noteTimings()
	return c.Report
}

func (r *Report) breach(check Check, what string, ops ...*record.Op) {
	for _, op := range ops {
		if len(r.Breaches[check]) < breachesShown {
			what += "\n        " + op.String()
		}
	}
	r.Breaches[check] = append(r.Breaches[check], what)
}

func (r *Report) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

const breachesShown = 5

// Print writes the report, and says whether nothing was broken.
func (r *Report) Print(out io.Writer) bool {
	fmt.Fprintln(out)
	for _, check := range checks {
		breaches, verdict := r.Breaches[check.Check], "held"
		if len(breaches) > 0 {
			verdict = fmt.Sprint("BROKEN ", len(breaches))
		} else if r.Evidence[check.Check] == 0 {
			verdict = "untested"
		}
		fmt.Fprintf(out, "%-15s %-10s %9d %s\n", check.Check, verdict, r.Evidence[check.Check], check.evidence)
		for _, breach := range breaches[:min(len(breaches), breachesShown)] {
			fmt.Fprintln(out, "    "+breach)
		}
	}
	fmt.Fprintf(out, "\nMeasured, not judged:\n    %s\n\n", strings.Join(r.Notes, "\n    "))
	if len(r.Breaches) > 0 {
		fmt.Fprintln(out, "FAILED:", slices.Sorted(maps.Keys(r.Breaches)))
		return false
	}
	fmt.Fprintln(out, "No promise was broken.")
	return true
}

// judgeRecovery also picks the final state that the other checks go by.
func (c *court) judgeRecovery() {
	for _, trouble := range c.Troubles {
		c.breach(Recovery, trouble)
	}
	for _, region := range slices.Sorted(maps.Keys(c.Final)) {
		state := c.Final[region]
		if c.final == nil {
			c.final = state
		}
		c.Evidence[Recovery]++
		if !maps.Equal(state.Strings, c.final.Strings) || !maps.EqualFunc(state.Lists, c.final.Lists, slices.Equal) ||
			!maps.EqualFunc(state.Ledgers, c.final.Ledgers, slices.Equal) {
			c.breach(Recovery, region+" ends with other data than the first region")
		}
	}
	if c.final == nil {
		c.breach(Recovery, "no region could be read at the end")
	}
}
