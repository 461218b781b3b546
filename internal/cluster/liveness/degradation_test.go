package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// trio is node 1, and the pings that it receives from nodes 2 and 3.
type trio struct {
	detector *Detector
	now      time.Duration
	cpu      env.CPUUsage
}

// tickInput is what node 1 observes in one interval.
type tickInput struct {
	progress             Progress
	roundTrip, tickDelay time.Duration
	cpu                  env.CPUUsage
	// peerPings holds the reports of nodes 2 and 3.
	peerPings [2]*peerpb.Ping
}

func newTrio() *trio {
	nodes := &trio{detector: NewDetector(1, 100, testDeadTimeout, func(uint64, *peerpb.Ping) {})}
	nodes.detector.SetMonitored([]uint64{2, 3}, 0)
	nodes.runTicks(2*windowLength, newFastInput())
	return nodes
}

func newFastInput() tickInput {
	const latency = time.Millisecond
	input := tickInput{progress: Progress{LogLatency: latency}, roundTrip: latency}
	for index := range input.peerPings {
		input.peerPings[index] = &peerpb.Ping{EchoDelay: 1, LogLatency: int64(latency), LinkLatency: int64(latency)}
	}
	return input
}

func (n *trio) runTicks(count int, input tickInput) {
	for range count {
		for index, ping := range input.peerPings {
			ping.Incarnation, ping.SendTime, ping.EchoIncarnation, ping.EchoTime = 200, int64(n.now), 100, int64(n.now)
			n.detector.HandlePing(uint64(index+2), ping, n.now+input.roundTrip)
		}
		n.now += PingInterval + input.tickDelay
		n.cpu = env.CPUUsage{RunTime: n.cpu.RunTime + input.cpu.RunTime, WaitTime: n.cpu.WaitTime + input.cpu.WaitTime, CPUCount: 1}
		n.detector.SampleCPU(func() env.CPUUsage { return n.cpu }, n.now)
		n.detector.Tick(input.progress, n.now)
	}
}

func TestNodeJudgesItselfAgainstItsPeers(t *testing.T) {
	const slow = 50 * time.Millisecond
	slowDisk := func(input *tickInput) { input.progress.LogLatency = slow }
	slowLinks := func(input *tickInput) { input.roundTrip = slow }
	stall := func(input *tickInput) {
		input.progress = Progress{LogLatency: minStallDuration, StallDuration: minStallDuration}
	}
	starvation := func(input *tickInput) { input.tickDelay = slow / 2 }
	queueing := func(input *tickInput) { input.progress.QueueDelay = slow / 2 }
	slowPeer := func(input *tickInput) {
		input.peerPings[0].LogLatency, input.peerPings[0].LinkLatency = int64(minStallDuration), int64(slow)
	}
	unmeasuredPeer := func(input *tickInput) { input.peerPings[0] = &peerpb.Ping{} }
	type changes = []func(*tickInput)
	testCases := []struct {
		name                  string
		tickCount             int
		changes               changes
		isDegraded, isStalled bool
	}{
		{"slow disk", windowLength, changes{slowDisk}, true, false},
		{"slow links", windowLength, changes{slowLinks}, true, false},
		{"brief slowness", windowLength - 1, changes{slowDisk, slowLinks}, false, false},
		{"lack of processor time", 2 * windowLength, changes{slowDisk, slowLinks, starvation}, false, false},
		{"own queueing", 2 * windowLength, changes{slowLinks, queueing}, false, false},
		{"slow majority", 2 * windowLength, changes{stall, slowLinks, slowPeer}, false, false},
		{"stall", windowLength, changes{stall}, true, true},
		{"stall beside a peer without measurements", windowLength, changes{stall, slowLinks, unmeasuredPeer}, false, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			nodes, input := newTrio(), newFastInput()
			for _, change := range testCase.changes {
				change(&input)
			}
			nodes.runTicks(testCase.tickCount, input)
			if self := nodes.detector.Self; self.IsDegraded != testCase.isDegraded || self.IsStalled != testCase.isStalled {
				t.Errorf("the node is %+v, expected IsDegraded %t and IsStalled %t", self, testCase.isDegraded, testCase.isStalled)
			}
		})
	}
}

func TestRecoveryDurationEndsEarlyIfMajorityIsDegraded(t *testing.T) {
	nodes, input := newTrio(), newFastInput()
	input.progress.LogLatency = time.Second
	nodes.runTicks(windowLength, input)
	input = newFastInput()
	for _, isPeerDegraded := range []bool{false, true} {
		input.peerPings[0].Degraded = isPeerDegraded
		if nodes.runTicks(windowLength, input); nodes.detector.Self.IsDegraded == isPeerDegraded {
			t.Errorf("the recovered node and its peer both have IsDegraded %t, expected exactly one to be degraded", isPeerDegraded)
		}
	}
}

func TestTicksConvergeOnWallClockAndStillShowTheirDelay(t *testing.T) {
	const tickDelay, wallOffset = 2 * time.Millisecond, 63 * time.Millisecond
	nodes := newTrio()
	for range 50 {
		interval := nodes.detector.PlanNextTick(int64(nodes.now + wallOffset))
		require.InDelta(t, PingInterval-maxTickAdvance/2, interval, float64(maxTickAdvance/2))
		nodes.now += interval + tickDelay
		nodes.detector.Tick(Progress{}, nodes.now)
	}
	require.Equal(t, tickDelay, (nodes.now+wallOffset)%PingInterval)
	require.Equal(t, tickDelay, nodes.detector.monitor.scheduling.getLowest())
}
