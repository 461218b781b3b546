package recovery

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/router"
)

func broadcastFence(s *sim.Script, generation uint64) error {
	return s.Admin.BroadcastRestore(s.NewContext(), &api.Restore{Generation: generation, Step: &api.Restore_Fence{Fence: &api.RestoreFence{}}})
}

func broadcastLift(s *sim.Script, generation uint64) error {
	return s.Admin.BroadcastRestore(s.NewContext(), &api.Restore{Generation: generation, Step: &api.Restore_Lift{Lift: &api.RestoreFence{}}})
}

func writeUnderFence(s *sim.Script, generation uint64, value string) error {
	return s.Admin.WriteUnderFence(s.NewContext(), generation, []*api.RestoreWrite{{Key: sim.FirstKey, Value: []byte(value)}, {Key: sim.SecondKey, Value: []byte(value)}})
}

func requireRefusal(s *sim.Script, action string, err error) {
	s.Require(router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_REFUSED, "%s returned %v, expected a refusal", action, err)
}

// requireFence checks that reads and writes of both keys are refused.
func requireFence(s *sim.Script, event string) {
	for _, key := range [][]byte{sim.FirstKey, sim.SecondKey} {
		_, _, readErr := s.Store.Get(s.NewContext(), key)
		for _, err := range []error{readErr, s.Store.Put(s.NewContext(), key, []byte("application"))} {
			s.Require(errors.As(err, new(*client.InvalidError)), "after %s, access to key %q returned %v, expected a refusal", event, key, err)
		}
	}
}

func splitDuringRestore(s *sim.Script, key string) {
	s.WaitUntil("a partition splits at "+key, func() error {
		_, err := s.Admin.SplitPartition(s.NewContext(), []byte(key))
		return err
	})
}

func TestRestoreFenceSurvivesSwitchesFailoversAndSplits(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.RequireSuccess("fence", broadcastFence(s, 1))
		for index, event := range []struct {
			name string
			run  func()
		}{
			{"a switch", func() { s.TransferLeader(1, 3) }},
			{"a split", func() { splitDuringRestore(s, "w") }},
			{"a failover", func() { s.GetMachine(3).CrashProcess(sim.CrashPowerLoss) }},
			{"a power loss of all nodes", func() {
				for _, m := range s.Machines {
					m.CrashProcess(sim.CrashPowerLoss)
					m.StartProcess()
				}
			}},
		} {
			write := s.Control.StartTask(func() error { return writeUnderFence(s, 1, fmt.Sprint(index)) })
			event.run()
			requireFence(s, event.name)
			s.RequireSuccess("write during "+event.name, s.WaitForTask("the write", write))
		}
		s.RequireSuccess("write", writeUnderFence(s, 1, "restored"))

		s.RequireSuccess("take over", broadcastFence(s, 2))
		requireRefusal(s, "a write of the earlier run", writeUnderFence(s, 1, "stale"))
		requireRefusal(s, "a lift of the earlier run", broadcastLift(s, 1))
		requireFence(s, "a stale lift")

		lift := s.Control.StartTask(func() error { return broadcastLift(s, 2) })
		splitDuringRestore(s, "x")
		s.RequireSuccess("lift", s.WaitForTask("the lift", lift))
		requireRefusal(s, "a delayed fence", broadcastFence(s, 2))
		requireRefusal(s, "a delayed write", writeUnderFence(s, 2, "stale"))
		for _, key := range [][]byte{sim.FirstKey, sim.SecondKey} {
			s.RequireValue(s.Store, key, "restored")
			s.PutValue(key, "application")
		}
	})
}

// A scan under the fence must see every payment that is ever acknowledged, whole.
func TestRestoreFenceEndsTransactionsInProgress(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		var workers []*sim.Future
		commitCount := 0
		for worker := range 8 {
			workers = append(workers, s.Control.StartTask(func() error {
				for index := 0; ; index++ {
					err := s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
						if _, _, err := txn.GetForUpdate(s.NewContext(), fmt.Appendf(nil, "b%d", worker%4)); err != nil {
							return err
						}
						return txn.Commit(s.NewContext(), client.Put(fmt.Appendf(nil, "a%d.%d", worker, index), nil), client.Put(fmt.Appendf(nil, "x%d.%d", worker, index), nil))
					})
					if err != nil {
						return err
					}
					commitCount++
				}
			}))
		}
		s.SleepFor(s.DrawDuration(20*time.Millisecond, 40*time.Millisecond))
		s.Control.StartTask(func() error { _, err := s.Admin.TransferLeader(s.NewContext(), 1, 3); return err })
		s.Control.StartTask(func() error { _, err := s.Admin.SplitPartition(s.NewContext(), []byte("x4")); return err })
		s.SleepFor(s.DrawDuration(0, 20*time.Millisecond))
		s.RequireSuccess("fence", broadcastFence(s, 1))
		fencedCount := 0
		for _, err := range s.Admin.ScanUnderFence(s.NewContext(), 1, nil, nil) {
			s.RequireSuccess("scan under the fence", err)
			fencedCount++
		}
		for _, worker := range workers {
			err := s.WaitForTask("a worker", worker)
			s.Require(errors.As(err, new(*client.InvalidError)), "a worker ended with %v, expected a refusal", err)
		}
		s.RequireSuccess("lift", broadcastLift(s, 1))
		finalCount := 0
		for _, err := range s.Store.Scan(s.NewContext(), nil, nil) {
			s.RequireSuccess("scan", err)
			finalCount++
		}
		s.Require(fencedCount == 2*commitCount && finalCount == fencedCount,
			"row count is %d under the fence and %d after it, expected 2 for each of %d commits", fencedCount, finalCount, commitCount)
	})
}

func TestRestoreOntoFullDisksFailsWithReason(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.RequireSuccess("fence", broadcastFence(s, 1))
		s.SetDisksFull(true, true, 1, 2, 3)
		s.SleepFor(time.Second)
		err := writeUnderFence(s, 1, "restored")
		s.Require(router.IsDiskFull(err), "the write returned %v, expected a refusal for a full disk", err)
		s.RequireSuccess("delete", s.Admin.WriteUnderFence(s.NewContext(), 1, []*api.RestoreWrite{{Key: sim.FirstKey, IsDelete: true}}))
		s.SetDisksFull(false, false, 1, 2, 3)
		s.RequireSuccess("lift", broadcastLift(s, 1))
	})
}

func TestClusterWithRowsReportsForeignTransactionAsExpired(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		foreignTag := api.NewTransactionTag(s.GetMachine(1).Process.Node.GetClusterRecord().GetClusterIdentity()) ^ 1
		newForeignID := func() client.TransactionID {
			return foreignTag.Mark(api.NewTransactionID(s.Control.GetWallTime(), 1, 1))
		}
		s.RequireStatus(newForeignID(), client.StatusExpired)
		s.PutValue(sim.FirstKey, "existing")
		s.RequireStatus(newForeignID(), client.StatusExpired)
	})
}
