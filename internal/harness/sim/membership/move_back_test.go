package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// splitWithCommit splits partition 1, and returns the ID of its child, which has a commit.
func splitWithCommit(s *sim.Script) (childID uint64) {
	_, err := s.Admin.SplitPartition(s.NewContext(), sim.ChildKey)
	s.RequireSuccess("split", err)
	s.PutValue(sim.ChildKey, "acknowledged")
	s.WaitUntilHealthy()
	route, err := s.Admin.LocateKey(s.NewContext(), sim.ChildKey)
	s.RequireSuccess("locate the child", err)
	return route.Partition.Id
}

// startMoveBack moves a follower's replica of partition 1 away, and returns that node once its
// new replica has recovered. The result blocks the snapshot.
func startMoveBack(s *sim.Script) (*sim.Machine, *sim.Filter) {
	parent := s.LocatePartition(1).Partition
	sourceID, destinationID := parent.Voters[2], slices.DeleteFunc(s.ListOtherNodes(0), parent.HasReplica)[0]
	s.RequireSuccess("move away", sim.CompleteMove(s.NewContext(), s.Admin, 1, sourceID, destinationID))
	s.WaitUntilHealthy()
	offers := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.GetSnapshotOffer() != nil })
	_, err := s.Admin.MoveReplica(s.NewContext(), 1, destinationID, sourceID)
	s.RequireSuccess("move back", err)
	s.SleepFor(2 * time.Second)
	s.Require(s.GetReplicaStatus(1, sourceID).GetRoute().GetTerm() > 0, "node %d has no recovered replica of partition 1", sourceID)
	return s.GetMachine(sourceID), offers
}

func TestReplicaMovesBackOnlyAfterItsRemovalIsDurable(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	sim.RunScript(t, config, func(s *sim.Script) {
		childID := splitWithCommit(s)
		m, offers := startMoveBack(s)
		actual := storage.ListPartitionIDs(m.Image.Engine.Crash(0))
		s.Require(slices.Contains(actual, childID) && !slices.Contains(actual, 1),
			"the durable engine of node %d has partitions %v, expected %d and not 1", m.ID, actual, childID)
		s.Network.RemoveFilter(offers)
	})
}

// The releases of format versions 1 and 2 log the new replica without a flush of the engine.
func TestSplitIsReplayedDespiteRecordOfLaterReplica(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	sim.RunScript(t, config, func(s *sim.Script) {
		beforeSplit := s.GetMachine(s.LocatePartition(1).Partition.Voters[2]).Image.Engine.Crash(0)
		childID := splitWithCommit(s)
		m, offers := startMoveBack(s)
		expected := s.GetReplicaStatus(childID, m.ID).AppliedIndex
		log := s.RestartIsolated(m, childID, func(image *sim.DiskImage) { image.Engine = beforeSplit }).GetLog()
		s.Require(log.GetLast().GetIndex() >= expected && !log.GetMarked(), "the child has the log %v, expected index %d without a mark", log, expected)
		s.Network.RemoveFilter(offers)
		s.RequireValue(s.Store, sim.ChildKey, "acknowledged")
	})
}

func TestCommittedEntriesWithoutStateMarkReplica(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		m, ancestor := s.GetMachine(3), s.LocatePartition(1).Partition
		childID := splitWithCommit(s)
		child := s.LocatePartition(childID).Partition
		deleteState := func(image *sim.DiskImage) {
			// With this ancestor, a replica without state passes for one that has missed its split.
			storage.SaveIntactRange(image.Engine, ancestor, false)
			storage.SaveDirectory(image.Engine, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{child}})
			batch := image.Engine.NewBatch()
			for _, span := range storage.ListSpans(child) {
				batch.DeleteRange(span)
			}
			batch.Commit()
			image.Engine.Flush()
		}
		m.Image.Engine.Flush()
		// The mark must outlast a second restart.
		for _, change := range []func(*sim.DiskImage){deleteState, func(*sim.DiskImage) {}} {
			log := s.RestartIsolated(m, childID, change).GetLog()
			s.Require(log.GetMarked() && log.GetTerm() > 0, "the child has the log %v, expected its term and a mark", log)
		}
	})
}

func TestEngineOlderThanLogMarksReplica(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.CheckpointBytes = 500
	sim.RunScript(t, config, func(s *sim.Script) {
		m := s.GetMachine(3)
		old := m.Image.Engine.Crash(0)
		for index := range 200 {
			s.PutValue(sim.FirstKey, fmt.Sprint(index))
		}
		log := s.RestartIsolated(m, 1, func(image *sim.DiskImage) { image.Engine, image.Acknowledged = old, sim.Acknowledgements{} }).GetLog()
		s.Require(log.GetMarked(), "the replica has the log %v, expected a mark", log)
	})
}
