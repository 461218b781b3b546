package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// The survivor applies entries that may never commit. The other disks may still be put back,
// and a state with those entries and without the unsafe recovery would diverge from them.
func TestCrashDuringUnsafeRecoveryLeavesAllOrNothing(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.WriteBufferBytes = 0
	sim.RunScript(t, config, func(s *sim.Script) {
		m := s.GetMachine(1)
		s.PutValue(sim.FirstKey, "acknowledged")
		committedIndex := s.GetReplicaStatus(1, m.ID).AppliedIndex
		appends := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.GetRaft() != nil })
		s.Control.StartTask(func() error {
			return s.Store.Put(s.Control.NewTimeoutContext(time.Second), sim.ChildKey, []byte("uncommitted"))
		})
		s.SleepFor(100 * time.Millisecond)
		s.WipeDisks(2, 3)
		s.Network.RemoveFilter(appends)
		s.RequireLossReported(sim.FirstKey)

		// The images hold the prefixes of the engine's batches up to the unsafe recovery's flush.
		var images []*sim.DiskImage
		m.Image.Engine.Flush()
		m.Disk.Slowdown = 50 * time.Millisecond
		recovery := s.StartRecovery(20 * time.Second)
		for !recovery.IsDone && images == nil {
			s.SleepFor(time.Millisecond)
			if loadState(m.Image, 1).Partition.GetUnsafeRecoveryCount() == 0 {
				continue
			}
			for batchCount := range uint64(20) {
				image := m.Image.DrawCrashImage(s.Scheduler)
				image.Engine = m.Image.Engine.Crash(batchCount)
				images = append(images, image)
			}
		}
		m.Disk.Slowdown = 0
		s.RequireSuccess("recover", s.WaitForTask("the recovery", recovery))

		m.CrashProcess(sim.CrashKill)
		current, partialCount := m.Image, 0
		for _, image := range images {
			if state := loadState(image, 1); state.AppliedIndex > committedIndex && state.Partition.GetUnsafeRecoveryCount() == 0 {
				partialCount++
			}
			status := s.RestartIsolated(m, 1, func(*sim.DiskImage) { m.Image = image })
			m.CrashProcess(sim.CrashKill)
			s.Require(status.AppliedIndex <= committedIndex || status.Log.Partition.GetUnsafeRecoveryCount() == 1,
				"the replica has applied index %d without its unsafe recovery, expected at most %d", status.AppliedIndex, committedIndex)
		}
		s.Require(partialCount > 0, "no image has a partial unsafe recovery")
		m.RestartFrom(current)
		requireValueOnAllReplicas(s, 1, sim.FirstKey, "acknowledged")
	})
}

func loadState(image *sim.DiskImage, partitionID uint64) *logpb.PartitionState {
	return storage.NewStore(image.Engine, 0).Load(partitionID, 0).State
}
