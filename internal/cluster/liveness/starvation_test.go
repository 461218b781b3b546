package liveness

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

const starvationTickCount = 15

// newCPUInput describes a one-core node. Its percentages are of the elapsed time.
func newCPUInput(runPercent, waitPercent, peerDelay time.Duration) tickInput {
	input := newFastInput()
	input.cpu = env.CPUUsage{RunTime: PingInterval * runPercent / 100, WaitTime: PingInterval * waitPercent / 100}
	for _, ping := range input.peerPings {
		ping.CpuDelay = int64(peerDelay)
	}
	return input
}

func TestNodeIsStarvedOnlyRelativeToItsPeers(t *testing.T) {
	const lowDelay = 100 * time.Millisecond
	besideDegradedPeer := newCPUInput(25, 150, lowDelay)
	besideDegradedPeer.peerPings[0].Degraded = true
	withLateEchoes := newCPUInput(25, 150, 2*time.Second)
	withLateEchoes.roundTrip = 75 * time.Millisecond
	testCases := []struct {
		name       string
		input      tickInput
		isDegraded bool
	}{
		{"quota", newCPUInput(25, 150, lowDelay), true},
		{"all nodes alike", newCPUInput(25, 150, 2*time.Second), false},
		{"all nodes alike, with late echoes", withLateEchoes, false},
		{"threads wait for each other", newCPUInput(95, 300, lowDelay), false},
		{"nearly idle", newCPUInput(1, 10, lowDelay), false},
		{"peers without measurements", newCPUInput(25, 150, 0), false},
		{"load taken from a degraded peer", besideDegradedPeer, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			nodes := newTrio()
			nodes.runTicks(starvationTickCount, testCase.input)
			reason := nodes.detector.GetDegradation()
			if (reason != "") != testCase.isDegraded || strings.HasPrefix(reason, api.StarvedPrefix) != testCase.isDegraded {
				t.Errorf("the degradation is %q, expected starvation: %t", reason, testCase.isDegraded)
			}
		})
	}
}

func TestRecurringStarvationDoublesItsDuration(t *testing.T) {
	nodes := newTrio()
	for _, expected := range []time.Duration{recoveryDuration, 2 * recoveryDuration, 4 * recoveryDuration} {
		nodes.runTicks(starvationTickCount, newCPUInput(25, 150, time.Millisecond))
		startTime := nodes.now
		for nodes.detector.Self.IsDegraded {
			nodes.runTicks(1, newCPUInput(5, 0, time.Millisecond))
		}
		if actual := nodes.now - startTime; (actual - expected).Abs() > time.Second {
			t.Errorf("the node stayed degraded for %v, expected %v", actual, expected)
		}
	}
}

func TestIdleNodeSamplesItsCPURarely(t *testing.T) {
	countSamples := func(input tickInput) int {
		nodes := newTrio()
		nodes.runTicks(int(idleSampleInterval/PingInterval), input)
		previousCount := nodes.detector.monitor.cpu.delays.count
		nodes.runTicks(60, input)
		return nodes.detector.monitor.cpu.delays.count - previousCount
	}
	input := newFastInput()
	input.cpu.RunTime = PingInterval / 100
	require.Equal(t, 20, countSamples(input), "with log writes")
	input.progress.LogLatency = 0
	require.Equal(t, 3, countSamples(input), "idle")
	input.cpu.WaitTime = PingInterval / 2
	require.Equal(t, 20, countSamples(input), "waiting for a CPU")
}

func TestTurnThatLacksCPUTimeIsNoStall(t *testing.T) {
	testCases := []struct {
		runPercent, waitPercent, stallDuration time.Duration
		isStalled                              bool
	}{
		{100, 0, minStallDuration, true},
		{25, 75, 3 * minStallDuration, false},
		{25, 75, 4 * minStallDuration, true},
		{1, 99, maxStallDuration, true},
	}
	for _, testCase := range testCases {
		nodes, input := newTrio(), newCPUInput(testCase.runPercent, testCase.waitPercent, time.Millisecond)
		nodes.runTicks(starvationTickCount, input)
		input.progress.StallDuration = testCase.stallDuration
		nodes.runTicks(1, input)
		require.Equal(t, testCase.isStalled, nodes.detector.Self.IsStalled, "%+v", testCase)
	}
}

func TestDrainedNodeNoticesStarvationWithinTwoTicks(t *testing.T) {
	nodes, input := newTrio(), newCPUInput(25, 75, time.Millisecond)
	nodes.detector.Self.IsDraining, input.progress.HasLeaders = true, true
	nodes.runTicks(2, input)
	require.True(t, nodes.detector.Self.IsStarved)
	require.False(t, nodes.detector.Self.IsCongested)

	input.progress.IsPreempting = true
	nodes.runTicks(1, input)
	require.True(t, nodes.detector.Self.IsCongested)

	input.progress.HasLeaders = false
	nodes.runTicks(1, input)
	require.False(t, nodes.detector.Self.IsStarved || nodes.detector.Self.IsCongested)
}

func TestDrainIsJudgedByItsOwnCPUSample(t *testing.T) {
	for _, runPercent := range []time.Duration{25, 100} {
		nodes, input := newTrio(), newCPUInput(60, 60, time.Second)
		input.progress.HasLeaders = true
		nodes.runTicks(starvationTickCount+1, input)
		nodes.detector.Self.IsDraining = true
		nodes.detector.RestartCPUSample(nodes.cpu, nodes.now)
		nodes.detector.Tick(input.progress, nodes.now)
		require.False(t, nodes.detector.Self.IsStarved)

		input.cpu = newCPUInput(runPercent, 75, time.Second).cpu
		nodes.runTicks(1, input)
		require.Equal(t, runPercent == 25, nodes.detector.Self.IsStarved)
	}
}
