package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// The survivor applies entries that may never commit. The other disks may still be put back,
// and a state with those entries and without the resumption would diverge from them.
func TestCrashDuringResumptionLeavesAllOrNothing(t *testing.T) {
	config := newScriptConfig()
	config.settings.WriteBufferBytes = 0
	runScript(t, config, func(s *script) {
		m := s.getMachine(1)
		s.putValue(firstKey, "acknowledged")
		committedIndex := s.getReplicaStatus(1, m.id).AppliedIndex
		appends := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool { return message.GetRaft() != nil })
		s.control.startTask(func() error {
			return s.store.Put(s.control.newTimeoutContext(time.Second), childKey, []byte("uncommitted"))
		})
		s.sleepFor(100 * time.Millisecond)
		s.wipeDisks(2, 3)
		s.network.removeFilter(appends)
		s.requireLossReported(firstKey)

		// The images hold the prefixes of the engine's batches up to the resumption's flush.
		var images []*diskImage
		m.image.engine.Flush()
		m.disk.slowdown = 50 * time.Millisecond
		recovery := s.startRecovery(20 * time.Second)
		for !recovery.isDone && images == nil {
			s.sleepFor(time.Millisecond)
			if loadState(m.image, 1).Partition.GetResumptionCount() == 0 {
				continue
			}
			for batchCount := range uint64(20) {
				image := m.image.drawCrashImage(s.scheduler)
				image.engine = m.image.engine.Crash(batchCount)
				images = append(images, image)
			}
		}
		m.disk.slowdown = 0
		s.requireSuccess("recover", s.waitForTask("the recovery", recovery))

		m.crashProcess(crashKill)
		current, partialCount := m.image, 0
		for _, image := range images {
			if state := loadState(image, 1); state.AppliedIndex > committedIndex && state.Partition.GetResumptionCount() == 0 {
				partialCount++
			}
			status := s.restartIsolated(m, 1, func(*diskImage) { m.image = image })
			m.crashProcess(crashKill)
			s.require(status.AppliedIndex <= committedIndex || status.Log.Partition.GetResumptionCount() == 1,
				"the replica has applied index %d without its resumption, expected at most %d", status.AppliedIndex, committedIndex)
		}
		s.require(partialCount > 0, "no image has a partial resumption")
		m.restartFrom(current)
		s.requireValueOnAllReplicas(1, firstKey, "acknowledged")
	})
}

func loadState(image *diskImage, partitionID uint64) *logpb.PartitionState {
	return storage.NewStore(image.engine, 0).Load(partitionID, 0).State
}
