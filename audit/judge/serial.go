package judge

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"waybill/audit/record"
)

// graph says which ops must come before which. One serial order that keeps real time and each
// session's own order exists exactly if it has no cycle. That covers stale reads, never going
// backward, causal reads, the order of pipelines, and MGET and EXEC being one point of the order.
type graph struct {
	out map[*record.Op][]edge
}

type edge struct {
	to  *record.Op
	why string
}

func (g *graph) add(from, to *record.Op, why string) {
	if g.out == nil {
		g.out = map[*record.Op][]edge{}
	}
	if from != nil && from != to {
		g.out[from] = append(g.out[from], edge{to, why})
	}
}

// orderSessions adds the order in which each session sent its commands. A write in doubt comes
// after all that its session had done, but nothing need come after it, except the later writes of
// its own connection.
func (c *court) orderSessions() {
	last := map[int]*record.Op{}
	lastWrite := map[record.Connection]*record.Op{}
	for _, batch := range c.batches {
		for _, op := range batch {
			e, answered := c.of[op], op.Outcome() == record.Answered
			if !answered && !(e.Op == op && (c.applied[e] || e.answer != nil)) {
				continue
			}
			c.order.add(last[op.Session], op, "was followed in its session by")
			if answered {
				c.order.add(e.Op, op, "was repeated by")
				last[op.Session] = op
			}
			// Of a WB.ONCE in doubt that was sent again, it may be the repeat that applied.
			if op.IsWrite() && (answered || e.live == 1) {
				c.order.add(lastWrite[op.Connection()], op, "was followed on its connection by")
				lastWrite[op.Connection()] = op
			}
		}
	}
}

// orderInRealTime puts each op after all that had been answered when it was sent, in any key and at
// any node. A chain of instants, one for each time of an answer, keeps the edges few.
func (c *court) orderInRealTime() {
	const why = "was answered before the sending of"
	answered := slices.DeleteFunc(slices.Clone(c.Ops), func(op *record.Op) bool { return op.Outcome() != record.Answered })
	slices.SortFunc(answered, func(a, b *record.Op) int { return cmp.Compare(a.Return, b.Return) })
	instants := []*record.Op{nil}
	for _, op := range answered {
		if last := instants[len(instants)-1]; last == nil || last.Return < op.Return {
			instants = append(instants, &record.Op{Args: []string{"(an instant)"}, Call: op.Return, Return: op.Return})
			c.order.add(last, instants[len(instants)-1], why)
		}
		c.order.add(op, instants[len(instants)-1], why)
	}
	for _, e := range c.effects {
		if !e.mayBeStale() && (e.answer != nil || c.applied[e]) {
			passed := sort.Search(len(instants)-1, func(index int) bool { return instants[index+1].Return >= e.Call })
			c.order.add(instants[passed], e.Op, why)
		}
	}
}

func (c *court) judgeSerialOrder() {
	c.orderSessions()
	c.orderInRealTime()
	for _, edges := range c.order.out {
		c.Evidence[SerialOrder] += len(edges)
	}
	for _, knot := range c.order.knots(c.Ops) {
		what := "no order explains this cycle"
		if len(c.Breaches[SerialOrder]) < breachesShown {
			what += c.order.describeCycle(knot)
		}
		c.breach(SerialOrder, what)
	}
}

// knots returns the strongly connected components of more than one op, by Kosaraju's two passes.
func (g *graph) knots(ops []*record.Op) (knots [][]*record.Op) {
	in := make(map[*record.Op][]*record.Op, len(ops))
	visited := make(map[*record.Op]bool, len(ops))
	type frame struct {
		op   *record.Op
		rest []edge
	}
	var finished []*record.Op
	for _, root := range ops {
		if visited[root] {
			continue
		}
		visited[root] = true
		for stack := []frame{{root, g.out[root]}}; len(stack) > 0; {
			top := &stack[len(stack)-1]
			if len(top.rest) == 0 {
				finished, stack = append(finished, top.op), stack[:len(stack)-1]
				continue
			}
			next := top.rest[0].to
			top.rest, in[next] = top.rest[1:], append(in[next], top.op)
			if !visited[next] {
				visited[next] = true
				stack = append(stack, frame{next, g.out[next]})
			}
		}
	}
	for _, root := range slices.Backward(finished) {
		if !visited[root] {
			continue
		}
		visited[root] = false
		knot := []*record.Op{root}
		for index := 0; index < len(knot); index++ {
			for _, before := range in[knot[index]] {
				if visited[before] {
					visited[before] = false
					knot = append(knot, before)
				}
			}
		}
		if len(knot) > 1 {
			knots = append(knots, knot)
		}
	}
	return knots
}

// describeCycle tries some of a knot's ops, and shows the shortest cycle that it found.
func (g *graph) describeCycle(knot []*record.Op) string {
	members := map[*record.Op]bool{}
	for _, op := range knot {
		members[op] = true
	}
	var best []edge
	for index := 0; index < len(knot); index += 1 + len(knot)/50 {
		if cycle := g.shortestCycle(knot[index], members); best == nil || len(cycle) < len(best) {
			best = cycle
		}
	}
	var text strings.Builder
	for index, step := range best {
		// The middle of a run of like steps says nothing.
		if step.why != best[(index+1)%len(best)].why || index == len(best)-1 {
			text.WriteString("\n          ... " + step.why + "\n        " + step.to.String())
		}
	}
	return "\n        " + best[len(best)-1].to.String() + text.String()
}

func (g *graph) shortestCycle(start *record.Op, members map[*record.Op]bool) (cycle []edge) {
	reachedBy := map[*record.Op]edge{} // with `to` pointing back
	for queue := []*record.Op{start}; reachedBy[start].to == nil; queue = queue[1:] {
		for _, step := range g.out[queue[0]] {
			if members[step.to] && reachedBy[step.to].to == nil {
				reachedBy[step.to] = edge{queue[0], step.why}
				queue = append(queue, step.to)
			}
		}
	}
	for op := start; cycle == nil || op != start; op = reachedBy[op].to {
		cycle = append(cycle, edge{op, reachedBy[op].why})
	}
	slices.Reverse(cycle)
	return cycle
}
