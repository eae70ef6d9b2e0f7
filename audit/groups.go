package main

// A stream whose producers send again under IDMP, and two groups. In one, consumers claim what others have left. In the other, nobody does.

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	stream, claiming, unclaiming = "{o}stream", "claiming", "unclaiming"

	claimAfter = 1500 * ms
)

func groups(r *Run) {
	creator := r.NewClient(r.Nodes()[0])
	defer creator.Close()
	for _, group := range words(claiming, unclaiming) {
		create := words("XGROUP", "CREATE", stream, group, "0", "MKSTREAM")
		if op := creator.insist("group.create", append(words("WB.ONCE", "{o}"+group), create...)...); !op.Done() {
			giveUp("%v", op)
		}
	}
	r.AtEnd("final.group", "XRANGE", stream, "-", "+")
	r.AtEnd("final.group", "XPENDING", stream, unclaiming, "-", "+", "100000")
	for range 24 {
		var past [][]string
		r.Spawn(1, "", func(c *Client) {
			name := c.Unique()
			if c.Intn(4) == 0 {
				c.Hop().Do("group.add", "XADD", stream, "*", "job", name)
				return
			}
			cmd := words("XADD", stream, "IDMP", fmt.Sprint(c.id), name, "*", "job", name)
			if rival := r.NewClient(""); c.Intn(3) == 0 {
				r.clients.Add(1)
				go func() { defer r.clients.Done(); rival.Hop().Do("group.add", cmd...); rival.Close() }()
			}
			for !c.Hop().Do("group.add", cmd...).Done() && !r.isOver.Load() {
			}
			if past = append(past, cmd); c.Intn(3) == 0 {
				c.Hop().Do("group.add", past[max(0, len(past)-1-c.Intn(20))]...)
			}
		})
	}
	for _, group := range words(claiming, unclaiming) {
		r.Spawn(60, "", func(c *Client) {
			deliveries := deliveriesIn(c.readGroup(group, 1+c.Intn(3)))
			switch kind := c.Intn(12); {
			case deliveries == nil:
			case kind == 0:
				c.Reset()
				return
			case kind == 1:
				time.Sleep(claimAfter - 500*ms + between(c.Rand, 0, sec))
			case kind == 2 && group == claiming:
				c.Do("group.nack", "XNACK", stream, group, "FAIL", "IDS", "1", deliveries[0].id)
				deliveries = deliveries[1:]
			}
			c.acknowledge(deliveries)
		})
	}
	r.Finally(func() {
		r.drain(func(c *Client) bool {
			isDry := true
			for _, group := range words(claiming, unclaiming) {
				read := c.readGroup(group, 20)
				c.acknowledge(deliveriesIn(read))
				isDry = isDry && read.Done() && read.Reply == nil
			}
			pending := c.Do("group.left", "XPENDING", stream, claiming)
			return isDry && pending.Done() && list(pending.Reply)[0] == "0"
		})
	})
}

func (c *Client) readGroup(group string, count int) *Op {
	cmd := words("XREADGROUP", "GROUP", group, fmt.Sprint(c.id), "COUNT", fmt.Sprint(count), "BLOCK", "1000")
	if group == claiming {
		cmd = append(cmd, "CLAIM", millis(claimAfter))
	}
	return c.Do("group.read", append(cmd, "STREAMS", stream, ">")...)
}

func (c *Client) acknowledge(deliveries []delivery) {
	var acks [][]string
	each(deliveries, func(d delivery) { acks = append(acks, words("XACK", stream, d.read.Cmd[2], d.id)) })
	if acks != nil {
		c.Pipe("group.ack", 0, acks...)
	}
}

type delivery struct {
	id, job string
	earlier int // How often it had been delivered before
	read    *Op
}

func (d delivery) String() string { return fmt.Sprintf("delivery %d by %v", d.earlier+1, d.read) }

// entryIn reads an entry of a stream, which CLAIM follows with its idle time and its count of deliveries.
func entryIn(reply any) delivery {
	parts := append(slices.Clone(list(reply)), nil, nil)
	return delivery{id: text(parts[0]), job: text(list(parts[1])[1]), earlier: number(parts[3])}
}

func deliveriesIn(read *Op) (all []delivery) {
	for _, ofStream := range list(read.Reply) {
		for _, it := range list(list(ofStream)[1]) {
			d := entryIn(it)
			d.read = read
			all = append(all, d)
		}
	}
	return all
}

func checkGroups(h *History, r *Report) {
	idsOf, jobOf := map[string][]string{}, map[string]string{}
	for _, it := range h.Final("final.group", "XRANGE")[stream] {
		e := entryIn(it)
		idsOf[e.job], jobOf[e.id] = append(idsOf[e.job], e.id), e.job
	}
	adds, arrivals := groupBy(h.Of("group.add"), func(op *Op) string { return op.Cmd[len(op.Cmd)-1] }), map[string]*Op{}
	for id, name := range jobOf {
		r.Expect("single", adds[name] != nil, 0, "nobody added %s as %s", name, id)
	}
	for name, ops := range adds {
		ids, first := idsOf[name], slices.MinFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Sent, b.Sent) })
		if !slices.ContainsFunc(ops, func(op *Op) bool { return !op.Refused() }) {
			r.Expect("refusals", ids == nil, first.Got, "%v is at %v", ops, ids)
		}
		if slices.ContainsFunc(ops, func(op *Op) bool { return op.Got-first.Sent > 100*sec }) { // IDMP remembers no longer.
			continue
		}
		r.Expect("entry-once", len(ids) <= 1, first.Got, "%v is at %v", ops, ids)
		for _, op := range slices.DeleteFunc(slices.Clone(ops), func(op *Op) bool { return !op.Done() }) {
			r.Expect("entry-once", slices.Contains(ids, text(op.Reply)), op.Got, "%v, but it is at %v", op, ids)
			if known := arrivals[name]; known == nil || op.Got < known.Got {
				arrivals[name] = &Op{Cmd: op.Cmd, Node: op.Node, Reply: op.Reply, Sent: first.Sent, Got: op.Got}
			}
		}
	}
	each(words(claiming, unclaiming), func(group string) { checkGroup(h, r, group, jobOf, arrivals) })
}

// checkGroup is given each entry's job, and the span in which that job was added.
func checkGroup(h *History, r *Report, group string, jobOf map[string]string, arrivals map[string]*Op) {
	ofGroup := func(role string) []*Op {
		return slices.DeleteFunc(h.Of(role), func(op *Op) bool { return op.Cmd[2] != group })
	}
	byId := func(op *Op) string { return op.Cmd[len(op.Cmd)-1] }
	acks, nacks := groupBy(ofGroup("group.ack"), byId), groupBy(ofGroup("group.nack"), byId)
	deliveries, pending, jobs, nils := map[string][]delivery{}, map[string]bool{}, map[string]*job{}, []*Op{}
	for _, read := range ofGroup("group.read") {
		if read.Done() && read.Reply == nil {
			nils = append(nils, read)
		}
		for _, d := range deliveriesIn(read) {
			r.Expect("entry-once", jobOf[d.id] == d.job, read.Got, "%v gave %s as %s, which is %q at the end", read, d.job, d.id, jobOf[d.id])
			deliveries[d.id] = append(deliveries[d.id], d)
		}
	}
	if group == unclaiming {
		each(h.Final("final.group", "XPENDING")[stream], func(it any) { pending[text(list(it)[0])] = true })
	}
	for id, name := range jobOf {
		all := deliveries[id]
		slices.SortFunc(all, func(a, b delivery) int { return cmp.Compare(a.earlier, b.earlier) })
		story := fmt.Sprintf("%s in %s: %v, acknowledged by %v, handed back by %v, pending at the end: %v", id, group, all, acks[id], nacks[id], pending[id])
		at := never
		if all != nil {
			at = all[0].read.Got
		}
		mayBeAcknowledged := slices.ContainsFunc(acks[id], func(op *Op) bool { return !op.Refused() && op.Reply != "0" })
		r.Expect("entry-kept", mayBeAcknowledged || pending[id], at, "%s", story)
		for i, d := range all {
			if i > 0 {
				wasHandedBack := slices.ContainsFunc(nacks[id], func(op *Op) bool { return !op.Refused() && op.Sent < d.read.Got && !op.precedes(all[i-1].read) })
				wasIdle := d.read.Got >= all[i-1].read.Sent+claimAfter-rounding
				r.Expect("one-consumer", d.earlier > all[i-1].earlier && (wasIdle || wasHandedBack), d.read.Got, "%s", story)
			}
			isLate := slices.ContainsFunc(acks[id], func(op *Op) bool { return op.Done() && op.Got < d.read.Sent })
			r.Expect("one-consumer", !isLate, d.read.Got, "delivered after XACK: %s", story)
		}
		if counted := slices.DeleteFunc(slices.Clone(acks[id]), func(op *Op) bool { return op.Reply != "1" }); len(counted) > 0 {
			r.Expect("one-consumer", len(counted) == 1 && !pending[id], counted[0].Got, "XACK was undone: %s", story)
		}
		if all != nil && all[0].earlier == 0 {
			jobs[id] = &job{name: id + " in " + group, push: arrivals[name], pops: []*Op{all[0].read}}
		}
	}
	checkFifo(jobs, nils, r)
}
