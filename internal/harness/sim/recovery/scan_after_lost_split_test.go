package recovery

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Partition 1 reaches the range generation of the lost split with a smaller range. If the client's
// cached leader is right, no redirect tells it of the partition between the two new splits.
func TestScanPinsPartitionThatLostSplitHides(t *testing.T) {
	t.Parallel()
	for leaderID := uint64(1); leaderID <= 3; leaderID++ {
		t.Run(fmt.Sprintf("leader %d", leaderID), func(t *testing.T) {
			sim.RunDisjointScript(t, func(s *sim.Script) {
				loseSplit(s, func() {
					s.RequireValue(s.Store, sim.SplitKey, "")
					s.RequireValue(s.Store, sim.FirstKey, "")
				})
				s.RecoverPartitions()
				s.WaitUntilHealthy()
				s.CreateChild([]byte("b"))
				s.CreateChild([]byte("c"))
				s.TransferLeader(1, leaderID)
				s.RequireSuccess("put", s.Control.ConnectClient(s.GetClientConfig()).Put(s.NewContext(), []byte("b"), nil))
				s.SleepFor(sim.SettleDuration)
				var keys []byte
				for row, err := range s.Store.Scan(s.NewContext(), nil, nil) {
					s.RequireSuccess("scan", err)
					keys = append(keys, row.Key...)
				}
				s.Require(string(keys) == "b", "the scan has the keys %q, expected b", keys)
			})
		})
	}
}
