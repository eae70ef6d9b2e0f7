package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"waybill/audit/record"
)

// loseDisk restarts a node on an empty, old or damaged disk. The documents promise to survive one
// of those in a shard at a time, so it does nothing until the last one has caught up.
func (s *strand) loseDisk(how string) {
	shard, replicas := s.anyReplicas()
	if last := s.lostDisks[shard]; last != "" && !s.cluster.openLanes()[last] {
		return
	}
	s.withNodes(replicas[:1], func(nodes []string) {
		node := nodes[0]
		s.lostDisks[shard] = node
		folder := s.cluster.dataFolder(node)
		if how == "old-disk" {
			s.setCopiesAside(nodes)
		}
		damage := func() {
			switch how {
			case "wipe":
				s.do("wipe", node)
			case "old-disk":
				s.putCopiesBack(nodes)
			case "corrupt":
				s.flipBit(filepath.Join(folder, fmt.Sprint("shard-", shard)))
			}
			// Mostly back at once, while what it vouched for is still in flight.
			if s.random.IntN(3) == 0 {
				s.outage()
			}
		}
		s.inflict(record.Fault{Kind: how, Down: nodes}, s.each("kill", nodes), damage, s.each("start", nodes))
	})
}

// RollBack gives all of a shard's replicas old disks at once, which no system could survive. It is
// there to show that the audit notices.
const RollBack = "roll-back"

func (s *strand) rollBack() {
	s.withNodes(s.replicas(len(Regions)), func(nodes []string) {
		s.setCopiesAside(nodes)
		putBack := func() { s.putCopiesBack(nodes) }
		s.inflict(record.Fault{Kind: RollBack, Down: nodes}, s.each("kill", nodes), putBack, s.each("start", nodes))
	})
}

// setCopiesAside copies the folders of paused nodes, as a snapshot of their volumes would, and lets
// the copies grow old.
func (s *strand) setCopiesAside(nodes []string) {
	copyFolders := func() {
		for _, node := range nodes {
			folder := s.cluster.dataFolder(node)
			s.check(exec.Command("cp", "-a", folder, folder+".old").Run())
		}
	}
	s.inflict(record.Fault{Kind: "pause", Down: nodes}, s.each("pause", nodes), copyFolders, s.each("resume", nodes))
	s.wait(500*time.Millisecond, 5*time.Second)
}

func (s *strand) putCopiesBack(nodes []string) {
	for _, node := range nodes {
		folder := s.cluster.dataFolder(node)
		s.check(os.RemoveAll(folder))
		s.check(os.Rename(folder+".old", folder))
	}
}

func (s *strand) flipBit(folder string) {
	files, _ := filepath.Glob(filepath.Join(folder, "[lpm]*")) // logs, packs and the manifest
	if len(files) == 0 {
		return
	}
	file := files[s.random.IntN(len(files))]
	if bytes, err := os.ReadFile(file); err == nil && len(bytes) > 0 {
		bytes[s.random.IntN(len(bytes))] ^= 1 << s.random.IntN(8)
		s.check(os.WriteFile(file, bytes, 0o600))
	}
}

func (s *strand) check(err error) {
	if err != nil {
		s.recorder.Trouble("the audit could not inflict a fault: %v", err)
	}
}
