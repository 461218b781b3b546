package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLearnerCatchesUpWhenSnapshotOutlastsLogInMemory(t *testing.T) {
	t.Parallel()
	for name, linkRate := range map[string]int{"fast link": 1000 * sim.CatchUpLogRate, "slow link": 3 * sim.CatchUpLogRate / 2} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
				s.StartWipedLearner()
				transfers, limit, stopLoad := s.RecordTransfers(), s.LimitEntryRate(3, linkRate), s.StartCatchUpLoad()
				s.RequireMaxDuration("the promotion", 8*sim.SlowCopyDuration, func() { s.WaitForVoterCount(1, 3) })
				s.Require(len(transfers) == 1, "%d snapshots were started, expected 1", len(transfers))
				stopLoad()
				s.Network.RemoveFilter(limit)
				s.WaitForEmptyRetainedLogs()
			})
		})
	}
}

// restartWithFlushedEngine leaves the replay nothing to apply.
func restartWithFlushedEngine(s *sim.Script, nodeID uint64) {
	m := s.GetMachine(nodeID)
	m.Image.Engine.Flush()
	m.CrashProcess(sim.CrashKill)
	m.StartProcess()
}

func TestAbsentReplicaCatchesUpFromDisk(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ memoryBytes, leaderID uint64 }{
		"memory is exceeded":            {sim.CatchUpLogRate / 10, 1},
		"the restarted voter leads":     {sim.CatchUpLogRate / 10, 2},
		"only checkpoints save entries": {100 * sim.CatchUpLogRate, 2},
	} {
		t.Run(name, func(t *testing.T) {
			config := sim.NewCatchUpConfig()
			config.Settings.ReplicaLogBytes, config.Settings.CheckpointBytes = int(testCase.memoryBytes), sim.CatchUpLogRate/3
			sim.RunScript(t, config, func(s *sim.Script) {
				leaderID := testCase.leaderID
				s.StopReplica()
				s.RunCatchUpLoad(2 * time.Second)
				child, err := s.Admin.SplitPartition(s.NewContext(), []byte("b"))
				s.RequireSuccess("split", err)
				s.LoadPartition()
				restartWithFlushedEngine(s, 2)
				s.PutValue(sim.FirstKey, "after the restart")
				s.RunCatchUpLoad(time.Second)
				s.TransferLeader(1, leaderID)
				s.TransferLeader(child.Partition.Id, leaderID)

				snapshotCount := s.ReturnReplica()
				s.Require(snapshotCount == 0, "node 3 installed %d snapshots, expected 0", snapshotCount)
				readBytes, writtenBytes := s.GetMetric(leaderID, "retained_log_read_bytes"), s.GetMetric(1, "retained_log_written_bytes")
				s.Require(0 < readBytes && readBytes < 2*writtenBytes, "the leader read %d of %d retained bytes, expected about one pass", readBytes, writtenBytes)
			})
		})
	}
}

// A checkpoint has dropped the last entry that node 3 has, whose term its leader needs.
func TestRestartedVoterContinuesLogThatWasIdleAtCheckpoint(t *testing.T) {
	t.Parallel()
	config := sim.NewCatchUpConfig()
	config.Settings.CheckpointBytes, config.Settings.WriteBufferBytes = sim.CatchUpLogRate/5, 1
	sim.RunScript(t, config, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "before the checkpoints")
		s.SleepFor(time.Second)
		for s.GetMetric(2, "checkpoints") < 10 {
			s.PutValue(sim.SecondKey, string(make([]byte, sim.LoadedRowBytes)))
		}
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.PutValue(sim.FirstKey, "the first entry after them")
		s.WaitForVoterCount(1, 2)
		s.WaitForVoterCount(2, 2)
		s.SleepFor(time.Second)
		restartWithFlushedEngine(s, 2)
		s.PutValue(sim.FirstKey, "after the restart")
		s.TransferLeader(1, 2)
		s.Require(s.ReturnReplica() == 0, "node 3 installed a snapshot")
	})
}

func TestIdleFollowerDeletesRetainedLog(t *testing.T) {
	t.Parallel()
	config := sim.NewCatchUpConfig()
	config.Settings.DeadTimeout = time.Hour
	sim.RunScript(t, config, func(s *sim.Script) {
		s.StopReplica()
		s.LoadPartition()
		s.SleepFor(2 * time.Second)
		s.Require(s.GetRetainedBytes(2) > 0, "node 2 retains nothing")
		s.GetMachine(3).StartProcess()
		s.SleepFor(5 * time.Second)
		s.Require(s.GetRetainedBytes(2) == 0, "node 2 retains %d bytes, expected 0", s.GetRetainedBytes(2))
	})
}

func TestRetainedLogIsDeletedOnceAbsentReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	for name, restartsVoter := range map[string]bool{"without a restart": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			config := sim.NewCatchUpConfig()
			config.NodeCount = 4
			sim.RunScript(t, config, func(s *sim.Script) {
				s.StopReplica()
				s.LoadPartition()
				partitionIDs := slices.DeleteFunc([]uint64{1, 2, api.MetadataPartitionID}, func(id uint64) bool { return !s.LocatePartition(id).Partition.HasReplica(3) })
				// A voter that restarts before the demotion would wait for node 3.
				for _, partitionID := range partitionIDs {
					s.WaitForVoterCount(partitionID, 2)
				}
				if restartsVoter {
					restartWithFlushedEngine(s, 2)
					s.PutValue(sim.FirstKey, "after the restart")
				}
				s.Require(s.GetRetainedBytes(1) > 0 && s.GetRetainedBytes(2) > 0, "nodes 1 and 2 retain %d and %d bytes, expected some on both", s.GetRetainedBytes(1), s.GetRetainedBytes(2))
				for _, partitionID := range partitionIDs {
					targetID := slices.DeleteFunc(s.ListOtherNodes(3), s.LocatePartition(partitionID).Partition.HasReplica)[0]
					_, err := s.Admin.MoveReplica(s.NewContext(), partitionID, 3, targetID)
					s.RequireSuccess("move", err)
				}
				s.RequireMaxDuration("the deletion", 8*time.Second, s.WaitForEmptyRetainedLogs)
			})
		})
	}
}

func TestHealthyPartitionWritesNoRetainedLog(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
		s.LoadPartition()
		s.Require(s.GetMetric(2, "retained_log_written_bytes") == 0, "node 2 wrote a retained log")
		restartWithFlushedEngine(s, 2)
		s.WaitUntilHealthy()
		writtenBytes := s.GetMetric(1, "retained_log_written_bytes") + s.GetMetric(2, "retained_log_written_bytes")
		s.Require(writtenBytes == 0, "nodes 1 and 2 wrote %d bytes, expected 0", writtenBytes)
	})
}

func TestAbsenceBeyondRetainedLogBudgetEndsWithSnapshot(t *testing.T) {
	t.Parallel()
	config := sim.NewCatchUpConfig()
	limit := int64(sim.CatchUpLogRate / 2)
	config.Settings.RetainedLogBytes = limit
	sim.RunScript(t, config, func(s *sim.Script) {
		s.StopReplica()
		// A file is deleted in the background, while its replacement is written.
		maxBytes, maxExpected := s.RunCatchUpLoad(2*time.Second), limit+int64(config.Settings.ReplicaLogBytes)
		s.Require(limit/2 < maxBytes && maxBytes <= maxExpected, "the largest retained log had %d bytes, expected %d to %d", maxBytes, limit/2, maxExpected)
		s.Require(s.ReturnReplica() == 1, "node 3 did not install exactly one snapshot")
	})
}

func TestLostRetainedLogIsReplacedBySnapshot(t *testing.T) {
	t.Parallel()
	damageFiles := func(s *sim.Script, getOffset func(size int) int) {
		for _, m := range s.Machines[:2] {
			for _, data := range m.Image.Files {
				data[getOffset(len(data))] ^= 1
			}
		}
	}
	for name, inject := range map[string]func(s *sim.Script){
		"pages are damaged": func(s *sim.Script) { damageFiles(s, func(size int) int { return size - 1 }) },
		"indexes are damaged": func(s *sim.Script) {
			damageFiles(s, func(int) int { return 20 })
			for _, m := range s.Machines[:2] {
				m.CrashProcess(sim.CrashKill)
				m.StartProcess()
			}
		},
		"the disks fill": func(s *sim.Script) {
			s.GetMachine(1).Disk.IsFull, s.GetMachine(2).Disk.IsFull = true, true
			s.RequireMaxDuration("the deletion", time.Second, s.WaitForEmptyRetainedLogs)
			s.GetMachine(1).Disk.IsFull, s.GetMachine(2).Disk.IsFull = false, false
			s.SleepFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := sim.NewCatchUpConfig()
			config.Settings.CheckpointBytes = sim.CatchUpLogRate / 3
			sim.RunScript(t, config, func(s *sim.Script) {
				s.StopReplica()
				s.Require(s.RunCatchUpLoad(3*time.Second) > 0, "nothing was retained")
				inject(s)
				s.Require(s.ReturnReplica() > 0, "node 3 installed no snapshot")
			})
		})
	}
}
