package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// slowCopyDuration is about how long a snapshot of partition 1 takes in a script
// with newSlowCopyConfig, after loadPartition.
const slowCopyDuration = 2 * time.Second

const loadedRowCount, loadedRowBytes = 200, 1000

func newSlowCopyConfig() clusterConfig {
	config := newScriptConfig()
	config.settings.BulkBytes, config.bulkLinkBytesPerSecond = 2*loadedRowBytes, loadedRowCount*loadedRowBytes/int(slowCopyDuration/time.Second)
	config.settings.ReplicaLogBytes, config.settings.DeadTimeout = 40_000, time.Second
	return config
}

func (s *script) loadPartition() {
	for index := range loadedRowCount {
		s.putValue(fmt.Appendf(nil, "b%03d", index), string(bytes.Repeat([]byte{'v'}, loadedRowBytes)))
	}
}

// startWipedLearner returns once node 3 has restarted, with an empty disk, as a
// learner of the loaded partition 1.
func (s *script) startWipedLearner() {
	s.loadPartition()
	wiped := s.getMachine(3)
	wiped.crashProcess(crashKill)
	s.waitForVoterCount(1, 2)
	wiped.image = newDiskImage()
	wiped.startProcess()
}

// waitForVoterCount also waits until all voters have caught up, since a learner may be
// promoted before it has.
func (s *script) waitForVoterCount(partitionID uint64, expected int) {
	s.waitUntil(fmt.Sprintf("partition %d has %d voters", partitionID, expected), func() error {
		route := s.locatePartition(partitionID)
		if len(route.Partition.Voters) != expected {
			return fmt.Errorf("descriptor is %v", route.Partition)
		}
		if status := s.getReplicaStatus(partitionID, route.LeaderId); status == nil || len(status.LaggingVoters) > 0 {
			return fmt.Errorf("the leader reports %v", status)
		}
		return nil
	})
}

// recordTransfers returns the transfers of partition 1 that have sent rows, as the
// number of their chunks by transfer ID.
func (s *script) recordTransfers() map[uint64]int {
	chunkCounts := map[uint64]int{}
	s.network.addFilter(false, func(p *packet) bool {
		if message, _ := p.message.(*peerpb.PeerMessage); message.GetPartitionId() == 1 && len(decodeSnapshotChunk(message).Rows) > 0 {
			chunkCounts[decodeSnapshotChunk(message).TransferId]++
		}
		return false
	})
	return chunkCounts
}

func (s *script) waitForChunk(chunkCounts map[uint64]int) {
	s.waitUntil("a snapshot of partition 1 is in transit", func() error {
		if len(chunkCounts) == 0 {
			return fmt.Errorf("no chunk was sent by %v", s.now)
		}
		return nil
	})
}

func TestLearnerIsPromotedAfterOneSnapshotDespiteSwitches(t *testing.T) {
	for _, interval := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			runScript(t, newSlowCopyConfig(), func(s *script) {
				s.startWipedLearner()
				transfers, isStopped := s.recordTransfers(), false
				repeat := func(interval time.Duration, action func(index uint64) error) *future {
					return s.control.startTask(func() (err error) {
						for index := uint64(0); err == nil && !isStopped; index++ {
							s.sleepFor(interval)
							err = action(index)
						}
						return err
					})
				}
				switches := repeat(interval, func(index uint64) error {
					_, err := s.admin.TransferLeader(s.newContext(), 1, 2-index%2)
					return err
				})
				// The writes during the copy exceed ReplicaLogBytes.
				writes := repeat(30*time.Millisecond, func(uint64) error {
					return s.store.Apply(s.newContext(), client.Put(firstKey, make([]byte, 600)))
				})
				s.requireMaxDuration("the promotion", 2*slowCopyDuration, func() { s.waitForVoterCount(1, 3) })
				isStopped = true
				s.requireSuccess("switch", s.waitForTask("the switches", switches))
				s.requireSuccess("write", s.waitForTask("the writes", writes))
				s.require(len(transfers) == 1, "%d snapshots were started, expected 1", len(transfers))
			})
		})
	}
}

func TestLostAcknowledgementCausesNoSecondSnapshot(t *testing.T) {
	runScript(t, newSlowCopyConfig(), func(s *script) {
		s.startWipedLearner()
		transfers, isLost := s.recordTransfers(), false
		s.waitForChunk(transfers)
		s.putValue(firstKey, "follows the snapshot")
		s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			response := decodeRaftMessage(p.message)
			if isLost || p.from != 3 || message.GetPartitionId() != 1 || response.GetType() != raftpb.MsgAppResp || response.GetReject() {
				return false
			}
			isLost = true
			return true
		})
		s.waitForVoterCount(1, 3)
		s.require(isLost && len(transfers) == 1, "%d snapshots were started, expected 1; acknowledgement lost: %t", len(transfers), isLost)
	})
}

func TestSnapshotRestartsSoonAfterItsDeposedSenderFails(t *testing.T) {
	for _, kind := range []crashKind{crashKill, crashPowerLoss} {
		t.Run(string(kind), func(t *testing.T) {
			runScript(t, newSlowCopyConfig(), func(s *script) {
				s.startWipedLearner()
				s.waitForChunk(s.recordTransfers())
				s.transferLeader(1, 2)
				s.getMachine(1).crashProcess(kind)
				s.getMachine(1).startProcess()
				s.requireMaxDuration("the next snapshot", 2*time.Second, func() { s.waitForChunk(s.recordTransfers()) })
			})
		})
	}
}

func TestDeposedSenderReleasesEngineSnapshot(t *testing.T) {
	for _, testCase := range []struct {
		name        string
		endTransfer func(s *script)
	}{
		{"the transfer completes", func(s *script) { s.waitForVoterCount(1, 3) }},
		{"the receiver fails", func(s *script) { s.getMachine(3).crashProcess(crashKill) }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runScript(t, newSlowCopyConfig(), func(s *script) {
				s.startWipedLearner()
				s.waitForChunk(s.recordTransfers())
				s.transferLeader(1, 2)
				sender := s.getMachine(1).process
				s.require(sender.viewCount > 0, "the deposed sender has no engine snapshot, expected one")
				testCase.endTransfer(s)
				s.sleepFor(200 * time.Millisecond)
				s.require(sender.viewCount == 0, "the sender has %d engine snapshots, expected 0", sender.viewCount)
			})
		})
	}
}
