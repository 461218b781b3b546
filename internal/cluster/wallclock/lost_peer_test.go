package wallclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newFastFixture() *fixture {
	f := &fixture{offset: time.Hour}
	f.Clock = New(func() int64 { return startTime + int64(f.now+f.offset) }, func() time.Duration { return f.now })
	return f
}

func (f *fixture) getLead() time.Duration { return time.Duration(f.GetTime()-startTime) - f.now }

func TestClampOutlastsOnlyPeer(t *testing.T) {
	for _, nodeCount := range []int{2, 3} {
		f := newFastFixture()
		f.SetNodeCount(nodeCount)
		f.receiveClocks(0)
		f.receiveClocks()
		require.Equal(t, MaxOffset, f.getLead(), "%d nodes", nodeCount)
	}
}

func TestLateEchoClampsNewProcess(t *testing.T) {
	const roundTrip = 2 * time.Second
	f := newFastFixture()
	f.SetNodeCount(3)
	f.now = time.Minute
	ping := f.newPing(roundTrip / 2)
	f.now += roundTrip
	f.HandlePing(1, ping, incarnation)
	f.UpdateMedian()
	require.Equal(t, roundTrip/2+MaxOffset, f.getLead())
}
