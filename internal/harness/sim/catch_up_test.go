package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

// catchUpLogRate is about how many bytes per second startCatchUpLoad writes.
const catchUpLogRate = 100_000

// newCatchUpConfig keeps a twentieth of what is logged during one snapshot in memory.
func newCatchUpConfig() clusterConfig {
	config := newSlowCopyConfig()
	config.settings.ReplicaLogBytes = catchUpLogRate / 10
	return config
}

// startCatchUpLoad writes to partition 1, and moves its leader between nodes 1 and 2.
func (s *script) startCatchUpLoad() (stop func()) {
	const writeInterval, switchInterval = 20 * time.Millisecond, 150 * time.Millisecond
	isStopped := false
	repeat := func(interval time.Duration, action func(index uint64) error) *future {
		return s.control.startTask(func() (err error) {
			for index, start := uint64(0), s.now; err == nil && !isStopped; index++ {
				s.sleepFor(max(0, start+time.Duration(index+1)*interval-s.now))
				err = action(index)
			}
			return err
		})
	}
	switches := repeat(switchInterval, func(index uint64) error {
		_, err := s.admin.TransferLeader(s.newContext(), 1, 2-index%2)
		return err
	})
	// Replicas that skip one of these entries differ in its outcome record.
	writes := repeat(writeInterval, func(uint64) error {
		return s.store.Apply(s.newContext(), client.Put(firstKey, make([]byte, catchUpLogRate/(time.Second/writeInterval))))
	})
	return func() {
		isStopped = true
		s.requireSuccess("switch", s.waitForTask("the switches", switches))
		s.requireSuccess("write", s.waitForTask("the writes", writes))
	}
}

// limitEntryRate makes each data connection to nodeID transmit bytesPerSecond of entries.
func (s *script) limitEntryRate(nodeID uint64, bytesPerSecond int) *filter {
	queueEnds := map[link]time.Duration{}
	return s.network.addFilter(false, func(p *packet) bool {
		if p.to != nodeID || p.class != env.ClassData {
			return false
		}
		queueEnds[p.link] = max(queueEnds[p.link], s.now) + time.Duration(getEntryBytes(p))*time.Second/time.Duration(bytesPerSecond)
		s.schedule(queueEnds[p.link]+s.network.latency-s.now, p.deliver)
		return true
	})
}

// getRetainedBytes returns the size of a node's retained log.
func (s *script) getRetainedBytes(nodeID uint64) (byteCount int64) {
	for _, data := range s.getMachine(nodeID).image.files {
		byteCount += int64(len(data))
	}
	return byteCount
}

func (s *script) waitForEmptyRetainedLogs() {
	s.waitUntil("the retained logs are empty", func() error {
		if byteCount := s.getRetainedBytes(1) + s.getRetainedBytes(2); byteCount > 0 {
			return fmt.Errorf("nodes 1 and 2 have %d bytes", byteCount)
		}
		return nil
	})
}

func TestLearnerCatchesUpWhenSnapshotOutlastsLogInMemory(t *testing.T) {
	for name, linkRate := range map[string]int{"fast link": 1000 * catchUpLogRate, "slow link": 3 * catchUpLogRate / 2} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newCatchUpConfig(), func(s *script) {
				s.startWipedLearner()
				transfers, limit, stopLoad := s.recordTransfers(), s.limitEntryRate(3, linkRate), s.startCatchUpLoad()
				s.requireMaxDuration("the promotion", 8*slowCopyDuration, func() { s.waitForVoterCount(1, 3) })
				s.require(len(transfers) == 1, "%d snapshots were started, expected 1", len(transfers))
				stopLoad()
				s.network.removeFilter(limit)
				s.waitForEmptyRetainedLogs()
			})
		})
	}
}

// stopReplica kills node 3 once it has the whole log.
func (s *script) stopReplica() {
	s.putValue(firstKey, "before the absence")
	s.waitUntilHealthy()
	s.getMachine(3).crashProcess(crashKill)
}

// runCatchUpLoad returns the largest size of a retained log meanwhile.
func (s *script) runCatchUpLoad(duration time.Duration) (maxBytes int64) {
	stopLoad := s.startCatchUpLoad()
	for deadline := s.now + duration; s.now < deadline; s.sleepFor(pollInterval) {
		maxBytes = max(maxBytes, s.getRetainedBytes(1), s.getRetainedBytes(2))
	}
	stopLoad()
	return maxBytes
}

// returnReplica starts node 3, lets it catch up and lead, and returns its snapshot count.
func (s *script) returnReplica() uint64 {
	s.putValue(firstKey, "during the absence")
	s.getMachine(3).startProcess()
	s.waitUntilHealthy()
	s.transferLeader(1, 3)
	s.requireValue(s.store, firstKey, "during the absence")
	s.waitForEmptyRetainedLogs()
	return s.getMetric(3, "snapshots_installed")
}

// restartWithFlushedEngine leaves the replay nothing to apply.
func (s *script) restartWithFlushedEngine(nodeID uint64) {
	m := s.getMachine(nodeID)
	m.image.engine.Flush()
	m.crashProcess(crashKill)
	m.startProcess()
}

func TestAbsentReplicaCatchesUpFromDisk(t *testing.T) {
	for name, testCase := range map[string]struct{ memoryBytes, leaderID uint64 }{
		"memory is exceeded":            {catchUpLogRate / 10, 1},
		"the restarted voter leads":     {catchUpLogRate / 10, 2},
		"only checkpoints save entries": {100 * catchUpLogRate, 2},
	} {
		t.Run(name, func(t *testing.T) {
			config := newCatchUpConfig()
			config.settings.ReplicaLogBytes, config.settings.CheckpointBytes = int(testCase.memoryBytes), catchUpLogRate/3
			runScript(t, config, func(s *script) {
				leaderID := testCase.leaderID
				s.stopReplica()
				s.runCatchUpLoad(2 * time.Second)
				child, err := s.admin.SplitPartition(s.newContext(), []byte("b"))
				s.requireSuccess("split", err)
				s.loadPartition()
				s.restartWithFlushedEngine(2)
				s.putValue(firstKey, "after the restart")
				s.runCatchUpLoad(time.Second)
				s.transferLeader(1, leaderID)
				s.transferLeader(child.Partition.Id, leaderID)

				snapshotCount := s.returnReplica()
				s.require(snapshotCount == 0, "node 3 installed %d snapshots, expected 0", snapshotCount)
				readBytes, writtenBytes := s.getMetric(leaderID, "retained_log_read_bytes"), s.getMetric(1, "retained_log_written_bytes")
				s.require(0 < readBytes && readBytes < 2*writtenBytes, "the leader read %d of %d retained bytes, expected about one pass", readBytes, writtenBytes)
			})
		})
	}
}

// A checkpoint has dropped the last entry that node 3 has, whose term its leader needs.
func TestRestartedVoterContinuesLogThatWasIdleAtCheckpoint(t *testing.T) {
	config := newCatchUpConfig()
	config.settings.CheckpointBytes, config.settings.WriteBufferBytes = catchUpLogRate/5, 1
	runScript(t, config, func(s *script) {
		s.putValue(firstKey, "before the checkpoints")
		s.sleepFor(time.Second)
		for s.getMetric(2, "checkpoints") < 10 {
			s.putValue(secondKey, string(make([]byte, loadedRowBytes)))
		}
		s.getMachine(3).crashProcess(crashKill)
		s.putValue(firstKey, "the first entry after them")
		s.waitForVoterCount(1, 2)
		s.waitForVoterCount(2, 2)
		s.sleepFor(time.Second)
		s.restartWithFlushedEngine(2)
		s.putValue(firstKey, "after the restart")
		s.transferLeader(1, 2)
		s.require(s.returnReplica() == 0, "node 3 installed a snapshot")
	})
}

func TestIdleFollowerDeletesRetainedLog(t *testing.T) {
	config := newCatchUpConfig()
	config.settings.DeadTimeout = time.Hour
	runScript(t, config, func(s *script) {
		s.stopReplica()
		s.loadPartition()
		s.sleepFor(2 * time.Second)
		s.require(s.getRetainedBytes(2) > 0, "node 2 retains nothing")
		s.getMachine(3).startProcess()
		s.sleepFor(5 * time.Second)
		s.require(s.getRetainedBytes(2) == 0, "node 2 retains %d bytes, expected 0", s.getRetainedBytes(2))
	})
}

func TestRetainedLogIsDeletedOnceAbsentReplicaIsReplaced(t *testing.T) {
	for name, restartsVoter := range map[string]bool{"without a restart": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			config := newCatchUpConfig()
			config.nodeCount = 4
			runScript(t, config, func(s *script) {
				s.stopReplica()
				s.loadPartition()
				partitionIDs := slices.DeleteFunc([]uint64{1, 2, api.MetadataPartitionID}, func(id uint64) bool { return !s.locatePartition(id).Partition.HasReplica(3) })
				// A voter that restarts before the demotion would wait for node 3.
				for _, partitionID := range partitionIDs {
					s.waitForVoterCount(partitionID, 2)
				}
				if restartsVoter {
					s.restartWithFlushedEngine(2)
					s.putValue(firstKey, "after the restart")
				}
				s.require(s.getRetainedBytes(1) > 0 && s.getRetainedBytes(2) > 0, "nodes 1 and 2 retain %d and %d bytes, expected some on both", s.getRetainedBytes(1), s.getRetainedBytes(2))
				for _, partitionID := range partitionIDs {
					targetID := slices.DeleteFunc(s.listOtherNodes(3), s.locatePartition(partitionID).Partition.HasReplica)[0]
					_, err := s.admin.MoveReplica(s.newContext(), partitionID, 3, targetID)
					s.requireSuccess("move", err)
				}
				s.requireMaxDuration("the deletion", 8*time.Second, s.waitForEmptyRetainedLogs)
			})
		})
	}
}

func TestHealthyPartitionWritesNoRetainedLog(t *testing.T) {
	runScript(t, newCatchUpConfig(), func(s *script) {
		s.loadPartition()
		s.require(s.getMetric(2, "retained_log_written_bytes") == 0, "node 2 wrote a retained log")
		s.restartWithFlushedEngine(2)
		s.waitUntilHealthy()
		writtenBytes := s.getMetric(1, "retained_log_written_bytes") + s.getMetric(2, "retained_log_written_bytes")
		s.require(writtenBytes == 0, "nodes 1 and 2 wrote %d bytes, expected 0", writtenBytes)
	})
}

func TestAbsenceBeyondRetainedLogBudgetEndsWithSnapshot(t *testing.T) {
	config := newCatchUpConfig()
	limit := int64(catchUpLogRate / 2)
	config.settings.RetainedLogBytes = limit
	runScript(t, config, func(s *script) {
		s.stopReplica()
		// A file is deleted in the background, while its replacement is written.
		maxBytes, maxExpected := s.runCatchUpLoad(2*time.Second), limit+int64(config.settings.ReplicaLogBytes)
		s.require(limit/2 < maxBytes && maxBytes <= maxExpected, "the largest retained log had %d bytes, expected %d to %d", maxBytes, limit/2, maxExpected)
		s.require(s.returnReplica() == 1, "node 3 did not install exactly one snapshot")
	})
}

func TestLostRetainedLogIsReplacedBySnapshot(t *testing.T) {
	damageFiles := func(s *script, getOffset func(size int) int) {
		for _, m := range s.machines[:2] {
			for _, data := range m.image.files {
				data[getOffset(len(data))] ^= 1
			}
		}
	}
	for name, inject := range map[string]func(s *script){
		"pages are damaged": func(s *script) { damageFiles(s, func(size int) int { return size - 1 }) },
		"indexes are damaged": func(s *script) {
			damageFiles(s, func(int) int { return 20 })
			for _, m := range s.machines[:2] {
				m.crashProcess(crashKill)
				m.startProcess()
			}
		},
		"the disks fill": func(s *script) {
			s.getMachine(1).disk.isFull, s.getMachine(2).disk.isFull = true, true
			s.requireMaxDuration("the deletion", time.Second, s.waitForEmptyRetainedLogs)
			s.getMachine(1).disk.isFull, s.getMachine(2).disk.isFull = false, false
			s.sleepFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newCatchUpConfig()
			config.settings.CheckpointBytes = catchUpLogRate / 3
			runScript(t, config, func(s *script) {
				s.stopReplica()
				s.require(s.runCatchUpLoad(3*time.Second) > 0, "nothing was retained")
				inject(s)
				s.require(s.returnReplica() > 0, "node 3 installed no snapshot")
			})
		})
	}
}
