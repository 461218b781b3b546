package feed

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestFastClockOfJoiningNodeDoesNotRaisePeak(t *testing.T) {
	t.Parallel()
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		config := newClampedConfig()
		config.NodeCount = nodeCount
		sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
			setClockOffsets(s, 0)
			s.SleepFor(2 * time.Second)
			var peak int64
			s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
				peak = max(peak, message.GetPing().GetPeakTime())
				return false
			})
			joined := s.JoinNode()
			joined.ClockOffset = time.Hour
			joined.RestartFrom(sim.NewDiskImage())
			s.SleepFor(5 * time.Second)
			lead := time.Duration(peak - s.GetWallTimeAt(0))
			s.Require(peak != 0 && lead < 2*time.Second, "the peak is %v ahead of the correct clocks", lead)
		})
	}
}
