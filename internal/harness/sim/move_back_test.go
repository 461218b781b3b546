package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// childKey is the key at which partition 1 is split.
var childKey = []byte("d")

// splitWithCommit splits partition 1, and returns the ID of its child, which has a commit.
func (s *script) splitWithCommit() (childID uint64) {
	_, err := s.admin.SplitPartition(s.newContext(), childKey)
	s.requireSuccess("split", err)
	s.putValue(childKey, "acknowledged")
	s.waitUntilHealthy()
	route, err := s.admin.LocateKey(s.newContext(), childKey)
	s.requireSuccess("locate the child", err)
	return route.Partition.Id
}

// startMoveBack moves a follower's replica of partition 1 away, and returns that node once its
// new replica has recovered. The result blocks the snapshot.
func (s *script) startMoveBack() (*machine, *filter) {
	parent := s.locatePartition(1).Partition
	sourceID, destinationID := parent.Voters[2], slices.DeleteFunc(s.listOtherNodes(0), parent.HasReplica)[0]
	s.requireSuccess("move away", completeMove(s.newContext(), s.admin, 1, sourceID, destinationID))
	s.waitUntilHealthy()
	offers := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool { return message.GetSnapshotOffer() != nil })
	_, err := s.admin.MoveReplica(s.newContext(), 1, destinationID, sourceID)
	s.requireSuccess("move back", err)
	s.sleepFor(2 * time.Second)
	s.require(s.getReplicaStatus(1, sourceID).GetRoute().GetTerm() > 0, "node %d has no recovered replica of partition 1", sourceID)
	return s.getMachine(sourceID), offers
}

func completeMove(ctx context.Context, a *admin.Admin, partitionID, sourceID, destinationID uint64) error {
	_, err := a.MoveReplica(ctx, partitionID, sourceID, destinationID)
	if err == nil {
		_, err = a.WaitForMove(ctx, partitionID, sourceID, destinationID)
	}
	return err
}

func TestReplicaMovesBackOnlyAfterItsRemovalIsDurable(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	runScript(t, config, func(s *script) {
		childID := s.splitWithCommit()
		m, offers := s.startMoveBack()
		actual := storage.ListPartitionIDs(m.image.engine.Crash(0))
		s.require(slices.Contains(actual, childID) && !slices.Contains(actual, 1),
			"the durable engine of node %d has partitions %v, expected %d and not 1", m.id, actual, childID)
		s.network.removeFilter(offers)
	})
}

// restartIsolated restarts m after change has modified its disk, and returns the status of a
// replica before any peer can have repaired it.
func (s *script) restartIsolated(m *machine, partitionID uint64, change func(*diskImage)) *api.ReplicaStatus {
	cut := s.dropPeerMessages(func(p *packet, _ *peerpb.PeerMessage) bool { return p.involvesEndpoint(m.id) })
	defer s.network.removeFilter(cut)
	m.crashProcess(crashKill)
	change(m.image)
	m.startProcess()
	s.sleepFor(100 * time.Millisecond)
	return s.getReplicaStatus(partitionID, m.id)
}

// The releases of format versions 1 and 2 log the new replica without a flush of the engine.
func TestSplitIsReplayedDespiteRecordOfLaterReplica(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	runScript(t, config, func(s *script) {
		beforeSplit := s.getMachine(s.locatePartition(1).Partition.Voters[2]).image.engine.Crash(0)
		childID := s.splitWithCommit()
		m, offers := s.startMoveBack()
		expected := s.getReplicaStatus(childID, m.id).AppliedIndex
		log := s.restartIsolated(m, childID, func(image *diskImage) { image.engine = beforeSplit }).GetLog()
		s.require(log.GetLast().GetIndex() >= expected && !log.GetMarked(), "the child has the log %v, expected index %d without a mark", log, expected)
		s.network.removeFilter(offers)
		s.requireValue(s.store, childKey, "acknowledged")
	})
}

func TestCommittedEntriesWithoutStateMarkReplica(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		m, ancestor := s.getMachine(3), s.locatePartition(1).Partition
		childID := s.splitWithCommit()
		child := s.locatePartition(childID).Partition
		deleteState := func(image *diskImage) {
			// With this ancestor, a replica without state passes for one that has missed its split.
			storage.SaveIntactRange(image.engine, ancestor)
			storage.SaveDirectory(image.engine, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{child}})
			batch := image.engine.NewBatch()
			for _, span := range storage.ListSpans(child) {
				batch.DeleteRange(span)
			}
			batch.Commit()
			image.engine.Flush()
		}
		m.image.engine.Flush()
		// The mark must outlast a second restart.
		for _, change := range []func(*diskImage){deleteState, func(*diskImage) {}} {
			log := s.restartIsolated(m, childID, change).GetLog()
			s.require(log.GetMarked() && log.GetTerm() > 0, "the child has the log %v, expected its term and a mark", log)
		}
	})
}

func TestEngineOlderThanLogMarksReplica(t *testing.T) {
	config := newScriptConfig()
	config.settings.CheckpointBytes = 500
	runScript(t, config, func(s *script) {
		m := s.getMachine(3)
		old := m.image.engine.Crash(0)
		for index := range 200 {
			s.putValue(firstKey, fmt.Sprint(index))
		}
		log := s.restartIsolated(m, 1, func(image *diskImage) { image.engine, image.acknowledged = old, acknowledgements{} }).GetLog()
		s.require(log.GetMarked(), "the replica has the log %v, expected a mark", log)
	})
}

// moveReplicaBack splits a partition, moves a replica of the parent away, and crashes that
// node while the replica moves back.
func (i *injector) moveReplicaBack(*machine) {
	key := drawElement(i.scheduler, i.operator.splitKeys...)
	i.startOperation("move_back", func(ctx context.Context, a *admin.Admin) error {
		route, err := a.LocateKey(ctx, key)
		if err != nil {
			return err
		}
		parent := route.Partition
		freeIDs := slices.DeleteFunc(i.listOtherNodes(0), parent.HasReplica)
		if len(freeIDs) == 0 {
			return errors.New("every node has a replica")
		}
		sourceID, destinationID := drawElement(i.scheduler, parent.Voters...), drawElement(i.scheduler, freeIDs...)
		if _, err := a.SplitPartition(ctx, key); err != nil {
			return err
		}
		if err := completeMove(ctx, a, parent.Id, sourceID, destinationID); err != nil {
			return err
		}
		crash := drawElement(i.scheduler, (*injector).killNode, (*injector).cutPower, (*injector).crashAllNodes)
		i.addTrigger(drawElement(i.scheduler, stepRecoveryReply, stepSnapshotOffer, stepSnapshotChunk, stepBeforeIngestion, stepAfterIngestion), func(route link) bool {
			if route.to == sourceID && i.now < i.endTime {
				i.recordFault("crash_in_move_back", "n%d", sourceID)
				crash(i, i.getMachine(sourceID))
			}
			return route.to == sourceID
		})
		_, err = a.MoveReplica(ctx, parent.Id, destinationID, sourceID)
		return err
	})
}

// runMoveBackSeed has no checkpoints, so splits and removals stay in the engine's memory.
func runMoveBackSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{injector: &injector{cluster: c}}
		r.drawWorkload()
		config := r.drawClusterConfig()
		config.nodeCount, config.settings.CheckpointBytes = r.drawInt(4, 5), partition.DefaultSettings().CheckpointBytes
		r.startNodes(config)
		r.connectClients()
		r.faults = slices.Concat(slices.Repeat([]fault{(*injector).moveReplicaBack}, 8), placementChanges, []fault{(*injector).isolateNode, (*injector).addDiskLatency})
		r.runWorkloadUnderFaults()
		r.checkResults()
	})
}

func TestMoveBackSeeds(t *testing.T) {
	runSeeds(t, runMoveBackSeed, max(*seedCount/2, 1), []string{"acknowledged_logs_checked", "completed_move_back", "fault_crash_in_move_back"})
}
