package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// loseSplit splits partition 1 at splitKey and calls useChild. It then wipes nodes 1 to 3, and
// restarts the others, which thereby forget the child.
func (s *script) loseSplit(useChild func()) {
	// The nodes flush their directories during the first seconds.
	s.sleepFor(settleDuration)
	childID := s.createChild(splitKey)
	useChild()
	for _, m := range s.machines {
		flushed := m.image.engine.Crash(0)
		m.crashProcess(crashKill)
		m.image.engine = flushed
	}
	// Messages in transit may name the child.
	s.sleepFor(settleDuration)
	for _, m := range s.machines {
		if m.id <= 3 {
			m.restartFrom(newDiskImage())
		} else {
			m.startProcess()
		}
	}
	s.requireLossReported(firstKey)
	for _, recovery := range s.planRecovery().Partitions {
		s.require(recovery.Partition.Id != childID, "a node knows partition %d, expected its loss", childID)
	}
}

func TestRecoveryEndsTransactionThatAwaitsAbsentPartition(t *testing.T) {
	for name, keys := range map[string][2][]byte{"absent home": {splitKey, secondKey}, "absent participant": {secondKey, splitKey}} {
		t.Run(name, func(t *testing.T) {
			runDisjointScript(t, func(s *script) {
				finishes := s.dropFinishes()
				calls := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool {
					return message.GetCall().GetRequest().GetStatus() != nil
				})
				s.loseSplit(func() {
					s.store = s.control.connectClient(s.getClientConfig())
					s.requireValue(s.store, splitKey, "")
					s.commitPair(keys[0], keys[1], "prepared")
					s.store.Close()
				})
				s.network.removeFilter(finishes)
				s.network.removeFilter(calls)
				s.recoverPartitions()
				s.store = s.control.connectClient(s.getClientConfig())
				s.requireValue(s.store, secondKey, "")
				s.putValue(secondKey, "unlocked")
			})
		})
	}
}

func TestStatusOfAbsentHomeIsExpiredAfterLoss(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		var id client.TransactionID
		s.loseSplit(func() {
			s.requireValue(s.store, splitKey, "")
			id = s.commitPair(splitKey, splitKey, "acknowledged")
			s.require(id.HomePartitionID() > 2, "the home is partition %d, expected the child", id.HomePartitionID())
		})
		s.recoverPartitions()
		s.store = s.control.connectClient(s.getClientConfig())
		s.requireStatus(id, client.StatusExpired)
	})
}
