package clients

import (
	"fmt"
	"strings"
	"time"

	"waybill/audit/record"
)

const (
	floodQueue  = "q{flood}"
	onceQueue   = "q{once}" // popped only under WB.ONCE, so none of its items may go missing
	readyQueue  = "q{move}ready"
	activeQueue = "q{move}active"
)

var jobQueues = []string{"q{one}", "q{two}", onceQueue, readyQueue}

// produce writes a job's details and then queues the job, which names the key that has them.
func (s *session) produce() {
	details := s.anyAppend()
	push := command("RPUSH", jobQueues[s.random.IntN(len(jobQueues))], s.token()+"@"+details.Key())
	for s.chance(40) {
		push.Args = append(push.Args, s.token()+"@"+details.Key())
	}
	if s.chance(25) {
		s.once(push)
	}
	if s.chance(50) {
		s.send(details, push)
	} else {
		s.send(details)
		s.send(push)
	}
	if push.Once != "" {
		s.insist(push)
	}
}

func (s *session) work() {
	queue := append(jobQueues, activeQueue)[s.random.IntN(len(jobQueues)+1)]
	timeout := []string{"0.05", "0.5", "2"}[s.random.IntN(3)]
	pop := command("LPOP", queue)
	switch blocks := s.chance(60); {
	case queue == readyQueue && blocks:
		pop = command("BLMOVE", queue, activeQueue, "LEFT", "RIGHT", timeout)
	case queue == readyQueue:
		pop = command("LMOVE", queue, activeQueue, "LEFT", "RIGHT")
	case blocks:
		pop = command("BLPOP", queue, timeout)
	case s.chance(30):
		pop = command("LPOP", queue, "3")
	}
	if queue == onceQueue || s.chance(15) {
		pop = s.insist(s.send(s.once(pop)))
	} else {
		pop = s.send(pop)
	}
	for _, item := range record.Strings(pop.Reply) {
		if _, details, found := strings.Cut(item, "@"); found {
			s.send(command("STRLEN", details))
		}
	}
}

func (s *session) pushFlood() {
	ops := make([]*record.Op, 25)
	for index := range ops {
		ops[index] = command("RPUSH", floodQueue, s.token(), s.token(), s.token(), s.token())
	}
	s.send(ops...)
}

// popFlood pops about as fast as pushFlood pushes, so the list is empty now and then.
func (s *session) popFlood() {
	ops := make([]*record.Op, 55)
	for index := range ops {
		ops[index] = command("LPOP", floodQueue)
	}
	s.send(ops...)
}

// sweepLedgers is an operator who believes that `undelivered` items are safe to requeue.
func (s *session) sweepLedgers() {
	queue := append(jobQueues, activeQueue, floodQueue)[s.random.IntN(len(jobQueues)+2)]
	var ops []*record.Op
	for _, entry := range record.Ledger(s.send(command("WB.UNCLAIMED", queue, "200")).Reply) {
		if entry.State == "undelivered" {
			ops = append(ops, command("WB.REQUEUE", queue, entry.ID))
		} else if queue != onceQueue && s.chance(5) {
			ops = append(ops, command("WB.DROP", queue, entry.ID))
		}
	}
	if ops != nil {
		s.send(ops...)
	}
	s.rest(500 * time.Millisecond)
}

// requeueLostPop hangs up on a WB.ONCE pop, requeues its item from the ledger, and then repeats it.
func (s *session) requeueLostPop() {
	key := fmt.Sprintf("%c{r%d}", record.Requeued, s.next())
	if s.send(command("RPUSH", key, "item")).Error != "" {
		return
	}
	worker := s.newSession(impatient)
	pop := worker.send(s.once(command("LPOP", key)))
	worker.hangUp()
	for tries := 0; pop.Broke() && tries < 12; tries++ {
		time.Sleep(500 * time.Millisecond)
		for _, entry := range record.Ledger(s.send(command("WB.UNCLAIMED", key)).Reply) {
			s.send(command("WB.REQUEUE", key, entry.ID))
			s.insist(s.send(&record.Op{Args: pop.Args, Once: pop.Once}))
			return
		}
	}
}

// giveUpWaiting parks on a list of its own until the timeout, which in an outage leaves the pop in
// doubt. It writes elsewhere, looks at the list, and tempts the pop with an item. The push is held,
// so that it lands as the outage ends.
func (s *session) giveUpWaiting() {
	key := fmt.Sprintf("%c{w%d}", record.Waiting, s.next())
	timeout := []string{"0.2", "0.7", "1.5"}[s.random.IntN(3)]
	pop, look := command("BLPOP", key, timeout), command("LLEN", key)
	if s.chance(50) {
		pop, look = command("BLMOVE", key, key+"moved", "LEFT", "RIGHT", timeout), command("LLEN", key+"moved")
	}
	pusher := s.newSession(holding)
	push := func() {
		defer pusher.hangUp()
		pusher.send(command("RPUSH", key, "item"))
	}
	racing := s.chance(40)
	if racing {
		s.group.Go(func() {
			pusher.rest(5 * time.Second)
			push()
		})
	}
	write := s.anyAppend()
	if s.chance(50) {
		s.send(pop, write)
	} else if s.send(pop); s.current != nil {
		s.sendHere(write)
	}
	for pop.Error != "" && write.Error != "" && s.current != nil && !s.abandoned.Load() {
		s.rest(200 * time.Millisecond)
		write = s.sendHere(s.anyAppend())
	}
	if !racing {
		s.group.Go(push)
	}
	if s.current != nil {
		s.sendHere(look)
	}
}

// takeTurns parks three workers a second apart, anywhere, and then pushes an item for each.
func (s *session) takeTurns() {
	key := fmt.Sprintf("%c%d", record.Turn, s.next())
	for range 3 {
		worker := s.newSession(steady)
		s.group.Go(func() {
			defer worker.hangUp()
			worker.send(command("BLPOP", key, "5"))
		})
		time.Sleep(time.Second)
	}
	s.send(command("RPUSH", key, "1", "2", "3"))
}
