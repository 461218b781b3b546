package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const copiedBytes = copiedTransactionCount * copiedValueBytes

func (s *script) getMetric(nodeID uint64, name string) uint64 {
	return s.getMachine(nodeID).process.node.GetMetrics().Snapshot()[name]
}

// waitForBackgroundCopy waits until node 1 has copied the transactions of
// openCopiedTransactions copyCount times.
func (s *script) waitForBackgroundCopy(copyCount uint64) {
	s.waitUntil("the transactions are copied", func() error {
		if actual := s.getMetric(1, "background_copy_bytes"); actual < copyCount*copiedBytes {
			return fmt.Errorf("%d bytes are copied", actual)
		}
		return nil
	})
}

// requireSmallDrain drains node 1, which must export no transaction's writes.
func (s *script) requireSmallDrain() {
	before := s.getMetric(1, "handoff_bytes")
	s.waitUntil("node 1 is drained", func() error { return s.admin.Drain(s.newContext(), 1) })
	actual := s.getMetric(1, "handoff_bytes") - before
	s.require(actual < copiedValueBytes, "the drain exported %d bytes, expected less than one transaction's %d", actual, copiedValueBytes)
}

func TestDrainExportsOnlyTimersOfIdleTransactions(t *testing.T) {
	runScript(t, newCopyConfig(), func(s *script) {
		commitAll := s.openCopiedTransactions()
		s.waitForBackgroundCopy(1)
		s.requireSmallDrain()
		commitAll()
	})
}

func TestBackgroundCopyIsFollowedByAnyPlannedChange(t *testing.T) {
	changes := map[string]func(s *script){
		"switch to node 2": func(s *script) { s.transferLeader(1, 2) },
		"switch to node 3": func(s *script) { s.transferLeader(1, 3) },
		"split": func(s *script) {
			_, err := s.admin.SplitPartition(s.newContext(), []byte("c5"))
			s.requireSuccess("split", err)
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			runScript(t, newCopyConfig(), func(s *script) {
				commitAll := s.openCopiedTransactions()
				s.waitForBackgroundCopy(1)
				change(s)
				commitAll()
			})
		})
	}
}

func TestBackgroundCopyLeavesDrainedTarget(t *testing.T) {
	runScript(t, newCopyConfig(), func(s *script) {
		commitAll := s.openCopiedTransactions()
		s.waitForBackgroundCopy(1)
		// One of the two is the target.
		for _, nodeID := range []uint64{2, 3} {
			s.waitUntil("the node is drained", func() error { return s.admin.Drain(s.newContext(), nodeID) })
			s.sleepFor(2 * time.Second)
			s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), nodeID))
		}
		s.waitForBackgroundCopy(2)
		s.requireSmallDrain()
		commitAll()
	})
}

func TestBackgroundCopyDoesNotExtendTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	runScript(t, newCopyConfig(), func(s *script) {
		startTime := s.now
		txn := s.store.Begin(client.WithTimeout(timeout), client.WithoutIdleExpiry())
		s.requireSuccess("put", txn.Put(s.newContext(), firstKey, make([]byte, copiedBytes)))
		s.requireSuccess("flush", txn.Flush(s.newContext()))
		s.waitForBackgroundCopy(1)
		s.sleepFor(timeout / 2)
		// After a restart, the successor imports the copy only when it takes over.
		for _, nodeID := range []uint64{2, 3} {
			s.getMachine(nodeID).crashProcess(crashKill)
			s.getMachine(nodeID).startProcess()
			s.sleepFor(timeout / 16)
		}
		s.waitUntil("node 1 is drained", func() error { return s.admin.Drain(s.newContext(), 1) })
		s.putValue(firstKey, "after the timeout")
		elapsed := s.now - startTime
		s.require(elapsed >= timeout && elapsed < timeout+time.Second, "the lock was held for %v, expected its timeout of %v", elapsed, timeout)
	})
}

func TestBackgroundCopiesDoNotDelayLargeTransaction(t *testing.T) {
	const partitionCount, valueBytes, spillCount = 60, 250_000, 10
	// The smaller limit ends the copies after ten partitions.
	for _, bufferBytes := range []int{40 << 20, 4 << 30} {
		config := newScriptConfig()
		config.settings.BufferBytes = bufferBytes
		for index := range partitionCount {
			config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
		}
		runScript(t, config, func(s *script) {
			for index := range partitionCount {
				s.transferLeader(uint64(index+3), 1)
			}
			idle := s.store.Begin()
			defer idle.Rollback()
			for _, key := range config.splitKeys[1:] {
				s.requireSuccess("put", idle.Put(s.newContext(), []byte(key), make([]byte, valueBytes)))
			}
			s.requireSuccess("flush", idle.Flush(s.newContext()))
			s.waitForBackgroundCopy(1)
			s.requireMaxDuration("the large transaction", 150*time.Millisecond, func() {
				large := s.store.Begin()
				for index := range spillCount {
					s.requireSuccess("put", large.Put(s.newContext(), fmt.Appendf(nil, "a%d", index), make([]byte, 2*valueBytes)))
				}
				s.requireSuccess("commit", large.Commit(s.newContext()))
			})
		})
	}
}

func TestDrainSurvivesPowerLoss(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		for _, expected := range []bool{true, false} {
			change := s.admin.Undrain
			if expected {
				change = s.admin.Drain
			}
			s.waitUntil("the drain has changed", func() error { return change(s.newContext(), 1) })
			s.getMachine(1).crashProcess(crashPowerLoss)
			s.getMachine(1).startProcess()
			s.waitUntil("node 1 answers", func() error {
				status, err := s.admin.GetNodeStatus(s.newContext(), 1)
				s.require(err != nil || status.Draining == expected, "draining is %t after the restart, expected %t", status.GetDraining(), expected)
				return err
			})
		}
	})
}
