package cluster

import (
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"waybill/audit/record"
)

// Go refuses a package that holds a .c file, hence the name.
//
//go:embed clocks.c.txt
var clockShifter string

// The wall clocks that go wrong at one time are a minority of the regions, or of each region's nodes.
var clockFaults = faults{
	"clock-node":   func(s *strand) { s.stepClocks(s.replicas(1)) },
	"clock-region": func(s *strand) { s.stepClocks(s.nodesOf(s.shuffledRegions()[0])) },
	"clock-shard": func(s *strand) {
		if s.cluster.Shards >= 3 {
			s.stepClocks(s.replicas(len(Regions)))
		}
	},
	"clock-drift": func(s *strand) { s.driftClocks(s.nodesOf(s.shuffledRegions()[0])) },
	WrongClocks:   func(s *strand) { s.holdClocks(s.nodesOf(Regions...), time.Minute) },
}

// WrongClocks puts every wall clock a minute ahead, which the cluster's calendar must follow. No key
// may expire early for it.
const WrongClocks = "wrong-clocks"

// wrapProgram returns a program that runs a node with a wall clock that the audit can shift.
func wrapProgram(program, dir string) (string, error) {
	program, err := exec.LookPath(program)
	if err != nil {
		return "", err
	}
	if program, err = filepath.Abs(program); err != nil {
		return "", err
	}
	// The third argument is the node's name.
	script := fmt.Sprintf(`#!/bin/sh
export AUDIT_CLOCK="${0%%/*}/$3"
[ -f "$AUDIT_CLOCK" ] || head -c 8 /dev/zero >"$AUDIT_CLOCK"
LD_PRELOAD="${0%%/*}/clocks.so" exec %q "$@"
`, program)
	wrapper := filepath.Join(dir, "node.sh")
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(wrapper, []byte(script), 0o700)); err != nil {
		return "", err
	}
	compiler := exec.Command("cc", "-O2", "-shared", "-fPIC", "-o", filepath.Join(dir, "clocks.so"), "-x", "c", "-", "-ldl")
	compiler.Stdin = strings.NewReader(clockShifter)
	if output, err := compiler.CombinedOutput(); err != nil {
		return "", fmt.Errorf("cc: %w: %s", err, output)
	}
	return wrapper, nil
}

func (c *Cluster) clockFolder() string { return c.Dir + "-clocks" }

func (s *strand) shiftClocks(nodes []string, shift time.Duration) {
	for _, node := range nodes {
		file, err := os.OpenFile(filepath.Join(s.cluster.clockFolder(), node), os.O_WRONLY, 0)
		if err == nil {
			err = errors.Join(binary.Write(file, binary.NativeEndian, int64(shift)), file.Close())
		}
		s.check(err)
	}
}

func (s *strand) anySign() time.Duration { return time.Duration(2*s.random.IntN(2) - 1) }

func (s *strand) stepClocks(nodes []string) {
	sizes := []time.Duration{30 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second, 24 * time.Hour}
	s.holdClocks(nodes, s.anySign()*sizes[s.random.IntN(len(sizes))])
}

// holdClocks keeps the clocks wrong for long enough that other strands' faults fall in that time.
func (s *strand) holdClocks(nodes []string, shift time.Duration) {
	s.inflict(record.Fault{Kind: fmt.Sprint("clocks ", shift, " ", nodes)}, func() { s.shiftClocks(nodes, shift) },
		func() { s.wait(3*time.Second, 15*time.Second) }, func() { s.shiftClocks(nodes, 0) })
}

// driftClocks makes the clocks gain or lose 2%, which is too slow to look like a step.
func (s *strand) driftClocks(nodes []string) {
	const tick = 20 * time.Millisecond
	step := s.anySign() * tick / 50
	drift := func() {
		for ticks := time.Duration(1); ticks*tick < 10*time.Second && s.ctx.Err() == nil; ticks++ {
			s.shiftClocks(nodes, ticks*step)
			time.Sleep(tick)
		}
	}
	s.inflict(record.Fault{Kind: fmt.Sprint("clocks drift ", int(100*step/tick), "% ", nodes)}, func() {}, drift, func() { s.shiftClocks(nodes, 0) })
}
