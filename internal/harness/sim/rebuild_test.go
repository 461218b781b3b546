package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestSnapshotCompletesOverLinkThatQueuesChunks(t *testing.T) {
	const chunkCount, chunkBytes = 12, 100_000
	// The first exceeds the delay of a pull's retry, and the second the initial timeout of a chunk.
	for _, chunkDuration := range []time.Duration{time.Second, 7 * time.Second} {
		t.Run(chunkDuration.String(), func(t *testing.T) {
			config := newSlowCopyConfig()
			config.bulkLinkBytesPerSecond = int(chunkBytes * time.Second / chunkDuration)
			runScriptSeeds(t, config, 2, func(s *script) {
				for index := range chunkCount {
					s.putValue(fmt.Appendf(nil, "b%02d", index), string(make([]byte, chunkBytes)))
				}
				wiped := s.getMachine(3)
				wiped.crashProcess(crashKill)
				s.waitForVoterCount(1, 2)
				wiped.image = newDiskImage()
				wiped.startProcess()
				traffic := s.recordChunks(nil)
				s.sleepFor((chunkCount + 4) * chunkDuration)
				s.require(s.locatePartition(1).Partition.HasVoter(3), "node 3 is no voter after %d chunks in %d transfers, expected about %d chunks",
					traffic.sentCount, len(traffic.transferIDs), chunkCount)
			})
		})
	}
}

func TestIgnoredOffersDoNotDelaySnapshotToOtherNode(t *testing.T) {
	const partitionCount = 24
	config := newScriptConfig()
	for index := range partitionCount - 2 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
	}
	runScriptSeeds(t, config, 2, func(s *script) {
		ignoring, accepting := s.joinNode(), s.joinNode()
		offers := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return p.to == ignoring.id && message.GetSnapshotOffer() != nil
		})
		startMove := func(partitionID, destinationID uint64) {
			s.transferLeader(partitionID, 1)
			_, err := s.admin.RequestMove(s.newContext(), partitionID, 3, destinationID)
			s.requireSuccess("move", err)
		}
		for id := uint64(2); id <= partitionCount; id++ {
			startMove(id, ignoring.id)
		}
		s.sleepFor(time.Second)
		startMove(1, accepting.id)
		s.sleepFor(1200 * time.Millisecond)
		s.require(s.getMetric(accepting.id, "snapshots_installed") == 1, "node %d has installed no snapshot, expected 1", accepting.id)
		s.network.removeFilter(offers)
	})
}

// commitLargeTransaction spills about byteCount bytes to partition 1.
func (s *script) commitLargeTransaction(byteCount int) {
	const valueBytes = 300_000
	s.requireSuccess("a large transaction", s.store.Run(s.newContext(), func(txn *client.Txn) error {
		for index := range byteCount / valueBytes {
			s.requireSuccess("put", txn.Put(s.newContext(), fmt.Appendf(nil, "c%03d", index), make([]byte, valueBytes)))
			s.requireSuccess("flush", txn.Flush(s.newContext()))
		}
		return nil
	}))
}

func TestLargeTransactionDoesNotWaitForCatchUp(t *testing.T) {
	runScriptSeeds(t, newCatchUpConfig(), 2, func(s *script) {
		s.stopReplica()
		s.loadPartition()
		s.loadPartition()
		limit := s.limitEntryRate(3, catchUpLogRate)
		s.getMachine(3).startProcess()
		s.sleepFor(time.Second)
		s.requireMaxDuration("the transaction", 200*time.Millisecond, func() { s.commitLargeTransaction(600_000) })
		s.network.removeFilter(limit)
	})
}

func TestLargeTransactionIsPacedDuringSnapshot(t *testing.T) {
	config := newSlowCopyConfig()
	config.bulkLinkBytesPerSecond /= 4
	runScriptSeeds(t, config, 1, func(s *script) {
		s.startWipedLearner()
		s.waitForChunk(s.recordTransfers())
		startTime := s.now
		s.requireMaxDuration("the transaction", 3*time.Second, func() { s.commitLargeTransaction(4 << 20) })
		s.require(s.now-startTime > time.Second, "the transaction took %v, expected over 1s", s.now-startTime)
	})
}

func TestLargeTransactionDoesNotWaitForVoterWithoutProgress(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.putValue(firstKey, "on all replicas")
		s.waitUntilHealthy()
		cut := s.network.addFilter(false, func(p *packet) bool { return p.to == 3 && p.class == env.ClassData })
		s.requireMaxDuration("the transaction", 1500*time.Millisecond, func() { s.commitLargeTransaction(10 << 20) })
		s.network.removeFilter(cut)
	})
}
