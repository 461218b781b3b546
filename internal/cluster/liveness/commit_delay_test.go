package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeJudgesItsCommitsAndReads(t *testing.T) {
	const slow, tickCount = 200 * time.Millisecond, 30
	ownLoad := func(input *tickInput) { input.progress.QueueDelay = slow / 2 }
	testCases := []struct {
		name   string
		change func(*tickInput)
		// expected begins the degradation.
		expected string
	}{
		{"slow commits", func(*tickInput) {}, "commits are slow"},
		{"own load", ownLoad, ""},
		{"load of other programs below the limit of starvation", func(input *tickInput) {
			ownLoad(input)
			input.cpu.RunTime, input.cpu.WaitTime = 60*time.Millisecond, 40*time.Millisecond
			input.peerPings[0].CpuDelay, input.peerPings[1].CpuDelay = int64(time.Second/2), int64(time.Second/2)
		}, "commits are slow"},
		{"slow peer", func(input *tickInput) { input.peerPings[0].CommitDelay = int64(slow / 2) }, ""},
		{"degraded peer", func(input *tickInput) { input.peerPings[0].Degraded = true }, ""},
		{"idle peer", func(input *tickInput) { input.peerPings[0].CommitDelay = 0 }, ""},
		{"stalled read", func(input *tickInput) { input.progress = Progress{ReadStallDuration: minStallDuration} }, "disk is slow: a read"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			nodes, input := newTrio(), newFastInput()
			input.progress.CommitDelay, input.peerPings[0].CommitDelay, input.peerPings[1].CommitDelay = slow, 1, 1
			testCase.change(&input)
			nodes.runTicks(tickCount, input)
			require.Equal(t, testCase.expected != "", nodes.detector.Self.IsDegraded)
			require.Regexp(t, "^"+testCase.expected, nodes.detector.GetDegradation())
		})
	}
}

func TestCongestionEndsWithLeadersOrTimeout(t *testing.T) {
	nodes, input := newTrio(), newFastInput()
	input.progress.CommitDelay, input.peerPings[0].CommitDelay, input.peerPings[1].CommitDelay = time.Second, 1, 1
	for _, hasLeaders := range []bool{false, true} {
		input.progress.HasLeaders = hasLeaders
		nodes.runTicks(slowCommitScore/slowSampleScore, input)
		require.Equal(t, hasLeaders, nodes.detector.Self.IsCongested)
	}
	nodes.runTicks(int(maxCongestedDuration/PingInterval), input)
	require.True(t, nodes.detector.Self.IsDegraded)
	require.False(t, nodes.detector.Self.IsCongested)
}

// Each delay lasts for two ticks, as a retransmission does.
func TestVerdictOnDelaysDoesNotDependOnPhaseOfTicks(t *testing.T) {
	const expectedDelayCount, fastSampleCount = 4, 3
	for _, firstAge := range []time.Duration{10 * time.Millisecond, 90 * time.Millisecond} {
		var monitor commitMonitor
		delayCount := 0
		for isSlow := false; !isSlow; delayCount++ {
			for range fastSampleCount {
				monitor.judgeSample(1, 1, 0)
			}
			monitor.judgeSample(firstAge, 1, 0)
			isSlow = monitor.judgeSample(firstAge+PingInterval, 1, 0)
		}
		require.Equal(t, expectedDelayCount, delayCount, "first age %v", firstAge)
	}
}
