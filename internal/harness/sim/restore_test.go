package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/router"
)

func (s *script) broadcastFence(generation uint64) error {
	return s.admin.BroadcastRestore(s.newContext(), &api.Restore{Generation: generation, Step: &api.Restore_Fence{Fence: &api.RestoreFence{}}})
}

func (s *script) broadcastLift(generation uint64) error {
	return s.admin.BroadcastRestore(s.newContext(), &api.Restore{Generation: generation, Step: &api.Restore_Lift{Lift: &api.RestoreFence{}}})
}

func (s *script) writeUnderFence(generation uint64, value string) error {
	return s.admin.WriteUnderFence(s.newContext(), generation, []*api.RestoreWrite{{Key: firstKey, Value: []byte(value)}, {Key: secondKey, Value: []byte(value)}})
}

func (s *script) requireRefusal(action string, err error) {
	s.require(router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_REFUSED, "%s returned %v, expected a refusal", action, err)
}

// requireFence checks that reads and writes of both keys are refused.
func (s *script) requireFence(event string) {
	for _, key := range [][]byte{firstKey, secondKey} {
		_, _, readErr := s.store.Get(s.newContext(), key)
		for _, err := range []error{readErr, s.store.Put(s.newContext(), key, []byte("application"))} {
			s.require(errors.As(err, new(*client.InvalidError)), "after %s, access to key %q returned %v, expected a refusal", event, key, err)
		}
	}
}

func (s *script) splitDuringRestore(key string) {
	s.waitUntil("a partition splits at "+key, func() error {
		_, err := s.admin.SplitPartition(s.newContext(), []byte(key))
		return err
	})
}

func TestRestoreFenceSurvivesSwitchesFailoversAndSplits(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.requireSuccess("fence", s.broadcastFence(1))
		for index, event := range []struct {
			name string
			run  func()
		}{
			{"a switch", func() { s.transferLeader(1, 3) }},
			{"a split", func() { s.splitDuringRestore("w") }},
			{"a failover", func() { s.getMachine(3).crashProcess(crashPowerLoss) }},
			{"a power loss of all nodes", func() {
				for _, m := range s.machines {
					m.crashProcess(crashPowerLoss)
					m.startProcess()
				}
			}},
		} {
			write := s.control.startTask(func() error { return s.writeUnderFence(1, fmt.Sprint(index)) })
			event.run()
			s.requireFence(event.name)
			s.requireSuccess("write during "+event.name, s.waitForTask("the write", write))
		}
		s.requireSuccess("write", s.writeUnderFence(1, "restored"))

		s.requireSuccess("take over", s.broadcastFence(2))
		s.requireRefusal("a write of the earlier run", s.writeUnderFence(1, "stale"))
		s.requireRefusal("a lift of the earlier run", s.broadcastLift(1))
		s.requireFence("a stale lift")

		lift := s.control.startTask(func() error { return s.broadcastLift(2) })
		s.splitDuringRestore("x")
		s.requireSuccess("lift", s.waitForTask("the lift", lift))
		s.requireRefusal("a delayed fence", s.broadcastFence(2))
		s.requireRefusal("a delayed write", s.writeUnderFence(2, "stale"))
		for _, key := range [][]byte{firstKey, secondKey} {
			s.requireValue(s.store, key, "restored")
			s.putValue(key, "application")
		}
	})
}

// A scan under the fence must see every payment that is ever acknowledged, whole.
func TestRestoreFenceEndsTransactionsInProgress(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		var workers []*future
		commitCount := 0
		for worker := range 8 {
			workers = append(workers, s.control.startTask(func() error {
				for index := 0; ; index++ {
					err := s.store.Run(s.newContext(), func(txn *client.Txn) error {
						if _, _, err := txn.GetForUpdate(s.newContext(), fmt.Appendf(nil, "b%d", worker%4)); err != nil {
							return err
						}
						return txn.Commit(s.newContext(), client.Put(fmt.Appendf(nil, "a%d.%d", worker, index), nil), client.Put(fmt.Appendf(nil, "x%d.%d", worker, index), nil))
					})
					if err != nil {
						return err
					}
					commitCount++
				}
			}))
		}
		s.sleepFor(s.drawDuration(20*time.Millisecond, 40*time.Millisecond))
		s.control.startTask(func() error { _, err := s.admin.TransferLeader(s.newContext(), 1, 3); return err })
		s.control.startTask(func() error { _, err := s.admin.SplitPartition(s.newContext(), []byte("x4")); return err })
		s.sleepFor(s.drawDuration(0, 20*time.Millisecond))
		s.requireSuccess("fence", s.broadcastFence(1))
		fencedCount := 0
		for _, err := range s.admin.ScanUnderFence(s.newContext(), 1, nil, nil) {
			s.requireSuccess("scan under the fence", err)
			fencedCount++
		}
		for _, worker := range workers {
			err := s.waitForTask("a worker", worker)
			s.require(errors.As(err, new(*client.InvalidError)), "a worker ended with %v, expected a refusal", err)
		}
		s.requireSuccess("lift", s.broadcastLift(1))
		finalCount := 0
		for _, err := range s.store.Scan(s.newContext(), nil, nil) {
			s.requireSuccess("scan", err)
			finalCount++
		}
		s.require(fencedCount == 2*commitCount && finalCount == fencedCount,
			"row count is %d under the fence and %d after it, expected 2 for each of %d commits", fencedCount, finalCount, commitCount)
	})
}

func TestRestoreOntoFullDisksFailsWithReason(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.requireSuccess("fence", s.broadcastFence(1))
		s.setDisksFull(true, true, 1, 2, 3)
		s.sleepFor(time.Second)
		err := s.writeUnderFence(1, "restored")
		s.require(router.IsDiskFull(err), "the write returned %v, expected a refusal for a full disk", err)
		s.requireSuccess("delete", s.admin.WriteUnderFence(s.newContext(), 1, []*api.RestoreWrite{{Key: firstKey, IsDelete: true}}))
		s.setDisksFull(false, false, 1, 2, 3)
		s.requireSuccess("lift", s.broadcastLift(1))
	})
}

// Expected to fail: the status must be expired, as it is while the cluster has no rows.
func TestKnownIssueRestoreTargetWithRowsReportsForeignTransactionAsAborted(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		foreignTag := s.getMachine(1).process.node.GetClusterRecord().GetFoundingTag() ^ 1
		newForeignID := func() client.TransactionID {
			return foreignTag.Mark(api.NewTransactionID(s.control.GetWallTime(), 1, 1))
		}
		s.requireStatus(newForeignID(), client.StatusExpired)
		s.putValue(firstKey, "existing")
		status, err := s.store.GetStatus(s.newContext(), newForeignID())
		s.requireSuccess("get the status", err)
		s.expectKnownIssue(status == client.StatusAborted, status)
	})
}
