package sim

import (
	"fmt"
	"testing"
)

// Partition 1 reaches the range generation of the lost split with a smaller range. If the client's
// cached leader is right, no redirect tells it of the partition between the two new splits.
func TestScanPinsPartitionThatLostSplitHides(t *testing.T) {
	for leaderID := uint64(1); leaderID <= 3; leaderID++ {
		t.Run(fmt.Sprintf("leader %d", leaderID), func(t *testing.T) {
			runDisjointScript(t, func(s *script) {
				s.loseSplit(func() {
					s.requireValue(s.store, splitKey, "")
					s.requireValue(s.store, firstKey, "")
				})
				s.recoverPartitions()
				s.waitUntilHealthy()
				s.createChild([]byte("b"))
				s.createChild([]byte("c"))
				s.transferLeader(1, leaderID)
				s.requireSuccess("put", s.control.connectClient(s.getClientConfig()).Put(s.newContext(), []byte("b"), nil))
				s.sleepFor(settleDuration)
				var keys []byte
				for row, err := range s.store.Scan(s.newContext(), nil, nil) {
					s.requireSuccess("scan", err)
					keys = append(keys, row.Key...)
				}
				s.require(string(keys) == "b", "the scan has the keys %q, expected b", keys)
			})
		})
	}
}
