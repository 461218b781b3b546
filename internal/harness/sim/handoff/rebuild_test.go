package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestSnapshotCompletesOverLinkThatQueuesChunks(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkBytes = 12, 100_000
	// The first exceeds the delay of a pull's retry, and the second the initial timeout of a chunk.
	for _, chunkDuration := range []time.Duration{time.Second, 7 * time.Second} {
		t.Run(chunkDuration.String(), func(t *testing.T) {
			config := sim.NewSlowCopyConfig()
			config.BulkLinkBytesPerSecond = int(chunkBytes * time.Second / chunkDuration)
			sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
				for index := range chunkCount {
					s.PutValue(fmt.Appendf(nil, "b%02d", index), string(make([]byte, chunkBytes)))
				}
				wiped := s.GetMachine(3)
				wiped.CrashProcess(sim.CrashKill)
				s.WaitForVoterCount(1, 2)
				wiped.Image = sim.NewDiskImage()
				wiped.StartProcess()
				traffic := s.RecordChunks(nil)
				s.SleepFor((chunkCount + 4) * chunkDuration)
				s.Require(s.LocatePartition(1).Partition.HasVoter(3), "node 3 is no voter after %d chunks in %d transfers, expected about %d chunks",
					traffic.SentCount, len(traffic.TransferIDs), chunkCount)
			})
		})
	}
}

func TestIgnoredOffersDoNotDelaySnapshotToOtherNode(t *testing.T) {
	t.Parallel()
	const partitionCount = 24
	config := sim.NewScriptConfig()
	for index := range partitionCount - 2 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%02d", index))
	}
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		ignoring, accepting := s.JoinNode(), s.JoinNode()
		offers := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == ignoring.ID && message.GetSnapshotOffer() != nil
		})
		startMove := func(partitionID, destinationID uint64) {
			s.TransferLeader(partitionID, 1)
			_, err := s.Admin.RequestMove(s.NewContext(), partitionID, 3, destinationID)
			s.RequireSuccess("move", err)
		}
		for id := uint64(2); id <= partitionCount; id++ {
			startMove(id, ignoring.ID)
		}
		s.SleepFor(time.Second)
		startMove(1, accepting.ID)
		s.SleepFor(1200 * time.Millisecond)
		s.Require(s.GetMetric(accepting.ID, "snapshots_installed") == 1, "node %d has installed no snapshot, expected 1", accepting.ID)
		s.Network.RemoveFilter(offers)
	})
}

// commitLargeTransaction spills about byteCount bytes to partition 1.
func commitLargeTransaction(s *sim.Script, byteCount int) {
	const valueBytes = 300_000
	s.RequireSuccess("a large transaction", s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
		for index := range byteCount / valueBytes {
			s.RequireSuccess("put", txn.Put(s.NewContext(), fmt.Appendf(nil, "c%03d", index), make([]byte, valueBytes)))
			s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		}
		return nil
	}))
}

func TestLargeTransactionDoesNotWaitForCatchUp(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewCatchUpConfig(), 2, func(s *sim.Script) {
		s.StopReplica()
		s.LoadPartition()
		s.LoadPartition()
		limit := s.LimitEntryRate(3, sim.CatchUpLogRate)
		s.GetMachine(3).StartProcess()
		s.SleepFor(time.Second)
		s.RequireMaxDuration("the transaction", 200*time.Millisecond, func() { commitLargeTransaction(s, 600_000) })
		s.Network.RemoveFilter(limit)
	})
}

func TestLargeTransactionIsPacedDuringSnapshot(t *testing.T) {
	t.Parallel()
	config := sim.NewSlowCopyConfig()
	config.BulkLinkBytesPerSecond /= 4
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.StartWipedLearner()
		s.WaitForChunk(s.RecordTransfers())
		startTime := s.Now
		s.RequireMaxDuration("the transaction", 3*time.Second, func() { commitLargeTransaction(s, 4<<20) })
		s.Require(s.Now-startTime > time.Second, "the transaction took %v, expected over 1s", s.Now-startTime)
	})
}

func TestLargeTransactionDoesNotWaitForVoterWithoutProgress(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "on all replicas")
		s.WaitUntilHealthy()
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.To == 3 && p.Class == env.ClassData })
		s.RequireMaxDuration("the transaction", 1500*time.Millisecond, func() { commitLargeTransaction(s, 10<<20) })
		s.Network.RemoveFilter(cut)
	})
}
