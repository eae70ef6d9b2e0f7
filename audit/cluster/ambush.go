package cluster

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"waybill/audit/record"
)

// An ambush waits for a node to reach a delicate step, and then kills or pauses it or a peer.
// The other strands' faults are what make nodes take those steps.
var ambushes = faults{
	"at-seal":       func(s *strand) { s.ambush("seal", s.logged("suspected")) },
	"at-start":      func(s *strand) { s.ambush("start", s.logged("starting")) },
	"at-rejoin":     func(s *strand) { s.ambush("rejoin", s.logged("knocked")) },
	"at-catch-up":   func(s *strand) { s.ambush("catch-up", s.logged("needs_checkpoint")) },
	"at-install":    func(s *strand) { s.ambush("install", s.logged("installed")) },
	"at-checkpoint": func(s *strand) { s.ambush("checkpoint", s.wrotePack()) },
}

// A trigger says whether the node has taken the step since it was last asked.
type trigger func(node string) bool

func (s *strand) logged(event string) trigger {
	offsets := map[string]int64{}
	return func(node string) bool {
		log, err := os.Open(s.cluster.logFile(node))
		if err != nil {
			return false
		}
		defer log.Close()
		offset, known := offsets[node]
		if !known {
			offsets[node], _ = log.Seek(0, io.SeekEnd)
			return false
		}
		news, _ := io.ReadAll(io.NewSectionReader(log, offset, 1<<20))
		offsets[node] += int64(len(news))
		return bytes.Contains(news, []byte(`event="`+event+`"`))
	}
}

func (s *strand) wrotePack() trigger {
	newest := map[string]string{}
	return func(node string) bool {
		packs, _ := filepath.Glob(filepath.Join(s.cluster.dataFolder(node), "shard-*[0-9]", "pack-*"))
		before, known := newest[node]
		newest[node] = slices.Max(append(packs, ""))
		return known && newest[node] > before
	}
}

func (s *strand) ambush(step string, reached trigger) {
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline) && s.ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
		for _, node := range s.cluster.Nodes {
			if reached(node.Name) {
				s.spring(step, node)
				return
			}
		}
	}
}

func (s *strand) spring(step string, node Node) {
	victim := node.Name
	if step != "checkpoint" {
		// A seal or a catch-up takes a few round trips; strike anywhere in them.
		s.wait(0, 200*time.Millisecond)
		if s.random.IntN(3) == 0 {
			victim = s.shuffledRegions()[0] + node.Name[len(node.Region):]
		}
	}
	signal, verb, mend := syscall.SIGKILL, "kill", "start"
	if s.random.IntN(4) == 0 {
		signal, verb, mend = syscall.SIGSTOP, "pause", "resume"
	}
	s.withNodes([]string{victim}, func(nodes []string) {
		strike := func() {
			// The signal is there long before the command could be.
			if pid := s.cluster.pid(victim); pid > 0 {
				_ = syscall.Kill(pid, signal)
			}
			s.do(verb, victim)
		}
		fault := record.Fault{Kind: verb + " at " + step, Down: nodes}
		s.inflict(fault, strike, func() { s.wait(0, 1500*time.Millisecond) }, s.each(mend, nodes))
	})
}
