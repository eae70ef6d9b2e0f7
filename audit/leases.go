package main

// Jobs that are leased with WB.TAKE, by workers that book them, die, oversleep, extend their leases or hand them back. No operator helps.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	readyJobs, takenJobs, bookedJobs, deadJobs = "{q}ready", "{q}taken", "{q}booked", "{q}dead"

	leaseLength = 1500 * ms
	mostTries   = 4

	// It books first, so that STALE has something to undo.
	bookScript = "redis.call('RPUSH',KEYS[2],ARGV[2]) return redis.call('WB.DONE',KEYS[1],ARGV[1])"
)

func millis(length Time) string { return fmt.Sprint(length.Milliseconds()) }

func leases(r *Run) { leasedJobs(r, false) }

// leasesAcross gives the jobs hashes in other shards.
func leasesAcross(r *Run) { leasedJobs(r, true) }

func leasedJobs(r *Run, hasHashes bool) {
	each(words(readyJobs, bookedJobs, deadJobs), func(key string) { r.AtEnd("final.lease", "LRANGE", key) })
	r.Spawn(24, "", func(c *Client) {
		if c.Intn(4) == 0 {
			c.Do("lease.add", "WB.LATER", takenJobs, fmt.Sprint(c.Intn(3000)), c.Unique())
		} else if job := c.Unique(); hasHashes {
			c.Multi("lease.add", words("HSET", c.hashOf(job), job, "queued"), words("RPUSH", readyJobs, job))
		} else {
			c.Do("lease.add", "RPUSH", readyJobs, job)
		}
	})
	r.Spawn(144, "", func(c *Client) {
		if c.Intn(20) == 0 {
			c.Hop()
		}
		for _, l := range leasesIn(c.take(1 + c.Intn(2))) {
			if hasHashes {
				c.Do("lease.look", "HGET", c.hashOf(l.job), l.job)
			}
			switch c.Intn(12) {
			case 0:
				c.Reset()
				return
			case 1:
				time.Sleep(leaseLength - 500*ms + between(c.Rand, 0, sec))
			case 2:
				c.Do("lease.defer", "WB.DEFER", takenJobs, l.token, "3000")
				c.Nap(3 * sec)
			case 3: // Its token stays good, so it races the next worker.
				c.Do("lease.defer", "WB.DEFER", takenJobs, l.token, "0")
			}
			c.book(l, hasHashes)
		}
	})
	r.Finally(func() {
		r.drain(func(c *Client) bool {
			each(leasesIn(c.take(4)), func(l lease) { c.book(l, hasHashes) })
			counts := c.Multi("lease.left", words("LLEN", readyJobs), words("XLEN", takenJobs))
			return fmt.Sprint(counts.Reply) == "[0 0]"
		})
	})
}

func (c *Client) take(count int) *Op {
	return c.Do("lease.take", "WB.TAKE", readyJobs, takenJobs, millis(leaseLength), "COUNT", fmt.Sprint(count), "BLOCK", "1000", "TRIES", fmt.Sprint(mostTries), deadJobs)
}

// book finishes a job and notes "job:token" in one step. If that fails, it tries other nodes.
func (c *Client) book(l lease, isInHash bool) {
	for range 3 {
		booking, op := l.job+":"+l.token, &Op{}
		if isInHash {
			steps := [][]string{words("WB.DONE", takenJobs, l.token), words("HINCRBY", c.hashOf(l.job), booking, "1")}
			first := c.Intn(2)
			op = c.Multi("lease.book", steps[first], steps[1-first])
		} else if c.Intn(2) == 0 {
			op = c.Multi("lease.book", words("WB.DONE", takenJobs, l.token), words("RPUSH", bookedJobs, booking))
		} else {
			op = c.Do("lease.book", "EVAL", bookScript, "2", takenJobs, bookedJobs, l.token, booking)
		}
		if op.Done() || op.WasStale() {
			return
		}
		c.Hop()
	}
}

// WasStale says that a worker's token was refused.
func (op *Op) WasStale() bool {
	return (strings.HasPrefix(op.Role, "lease.") || slices.Contains(op.Cmd, "WB.DONE")) && (op.Failed("STALE") || op.Failed("EXECABORT") && strings.Contains(op.Err, "STALE"))
}

type lease struct {
	token, job string
	try        int
	take       *Op
}

func (l lease) String() string {
	return fmt.Sprintf("try %d with token %s by %v", l.try, l.token, l.take)
}

func leasesIn(take *Op) (all []lease) {
	for _, it := range list(take.Reply) {
		all = append(all, lease{text(list(it)[0]), text(list(it)[1]), number(list(it)[2]), take})
	}
	return all
}

func bookingOf(op *Op) (job, token string) {
	booking := op.Cmd[slices.IndexFunc(op.Cmd, func(word string) bool { return strings.Contains(word, ":") })]
	job, token, _ = strings.Cut(booking, ":")
	return job, token
}

// leasedJob is all that the record says of one job.
type leasedJob struct {
	add      *Op
	leases   []lease // By their tokens
	books    []*Op
	bookings []string // The tokens under which it is booked at the end
	buried   int
	waiting  int
}

func (j *leasedJob) String() string {
	return fmt.Sprintf("%v, leased as %v, finished by %v, at the end booked under %v, %d times dead and %d times ready", j.add, j.leases, j.books, j.bookings, j.buried, j.waiting)
}

func readLeasedJobs(h *History) map[string]*leasedJob {
	jobs := map[string]*leasedJob{}
	get := func(name string) *leasedJob {
		if jobs[name] == nil {
			jobs[name] = &leasedJob{}
		}
		return jobs[name]
	}
	each(h.Of("lease.add"), func(op *Op) { get(lastWord(op)).add = op })
	each(h.Of("lease.book"), func(op *Op) { name, _ := bookingOf(op); get(name).books = append(get(name).books, op) })
	for _, take := range h.Of("lease.take") {
		each(leasesIn(take), func(l lease) { get(l.job).leases = append(get(l.job).leases, l) })
	}
	final := h.Final("final.lease", "LRANGE")
	each(final[deadJobs], func(name any) { get(text(name)).buried++ })
	each(final[readyJobs], func(name any) { get(text(name)).waiting++ })
	_, inHashes := savedJobs(h)
	for _, booking := range append(inHashes, final[bookedJobs]...) {
		name, token, _ := strings.Cut(text(booking), ":")
		get(name).bookings = append(get(name).bookings, token)
	}
	for _, j := range jobs {
		slices.SortFunc(j.leases, func(a, b lease) int { return cmp.Compare(number(a.token), number(b.token)) })
	}
	return jobs
}

func checkLeases(h *History, r *Report) {
	defers := groupBy(h.Of("lease.defer"), func(op *Op) string { return op.Cmd[2] })
	unseenTries, unanswered := 0, 0
	for _, take := range h.Of("lease.take") {
		if !take.Done() && !take.Refused() {
			unanswered += number(take.Cmd[slices.Index(take.Cmd, "COUNT")+1])
		}
	}
	for name, j := range readLeasedJobs(h) {
		if r.Expect("single", j.add != nil, 0, "nobody added %s: %v", name, j); j.add == nil {
			continue
		}
		ends := len(j.bookings) + j.buried
		if j.add.Refused() {
			r.Expect("refusals", ends+j.waiting+len(j.leases) == 0, j.add.Got, "%v", j)
		} else if j.add.Done() || j.leases != nil {
			r.Expect("all-booked", ends > 0, j.add.Got, "%v", j)
		}
		r.Expect("booked-once", ends+j.waiting <= 1, j.add.Got, "%v", j)
		checkBookings(j, r)
		checkTries(j, defers, r)
		checkReplacedTokens(j, defers, r)
		if j.buried > 0 {
			unseenTries += mostTries - len(j.leases)
		} else if j.leases != nil {
			unseenTries += j.leases[len(j.leases)-1].try - len(j.leases)
		}
	}
	if h.Of("lease.take") != nil {
		r.Expect("one-lease", unseenTries <= unanswered, never, "%d tries reached no worker, but the unanswered takes explain only %d", unseenTries, unanswered)
	}
}

func checkBookings(j *leasedJob, r *Report) {
	successes := slices.DeleteFunc(slices.Clone(j.books), func(op *Op) bool { return !op.Done() })
	for _, op := range successes {
		_, token := bookingOf(op)
		r.Expect("booked-once", len(successes) == 1 && slices.Contains(j.bookings, token), op.Got, "%v", j)
	}
	for _, token := range j.bookings {
		byToken := slices.DeleteFunc(slices.Clone(j.books), func(op *Op) bool { _, its := bookingOf(op); return its != token })
		mayHaveRun := func(by Time) bool {
			return slices.ContainsFunc(byToken, func(op *Op) bool { return !op.Refused() && op.Sent < by })
		}
		isLast := !slices.ContainsFunc(j.leases, func(l lease) bool { return number(l.token) > number(token) })
		r.Expect("stale", isLast && mayHaveRun(never), j.add.Got, "booked with a token that was stale or refused: %v", j)
		for _, op := range byToken {
			if op.WasStale() {
				r.Expect("stale", mayHaveRun(op.Got), op.Got, "a good token was refused: %v", j)
			}
		}
	}
}

// checkReplacedTokens needs a token to be good until the next take is sent, and stale once that is answered.
func checkReplacedTokens(j *leasedJob, defers map[string][]*Op, r *Report) {
	for i := 1; i < len(j.leases); i++ {
		old, next := j.leases[i-1], j.leases[i]
		uses := slices.DeleteFunc(slices.Clone(j.books), func(op *Op) bool { _, its := bookingOf(op); return its != old.token })
		for _, op := range append(uses, defers[old.token]...) {
			r.Expect("stale", !op.WasStale() || next.try > old.try+1 || next.take.Sent < op.Got, op.Got, "%v came before the next take: %v", op, j)
			r.Expect("stale", !op.Done() || op.Sent < next.take.Got, op.Got, "%v came after the next take: %v", op, j)
		}
	}
}

// checkTries needs a job's tries to rise with its tokens, and each to come no sooner than the job was due.
func checkTries(j *leasedJob, defers map[string][]*Op, r *Report) {
	due, tries := j.add.Sent, 0
	if j.add.Cmd[0] == "WB.LATER" {
		due += Time(number(j.add.Cmd[2])) * ms
	}
	for i, l := range j.leases {
		isNew := l.try > tries && l.try <= mostTries && (i == 0 || l.token != j.leases[i-1].token)
		r.Expect("one-lease", isNew && l.take.Got >= due-rounding, l.take.Got, "try %d is due at %v: %v", l.try, due, j)
		due, tries = l.take.Sent+leaseLength, l.try
		for _, op := range defers[l.token] { // A worker sends one at most.
			if asked := op.Sent + Time(number(op.Cmd[3]))*ms; op.Done() {
				due = asked
			} else if !op.Refused() {
				due = min(due, asked)
			}
		}
	}
}
