package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

const (
	saturatedSlowdown    = 30
	saturatedWorkerCount = 100
	saturatedDuration    = 400 * time.Millisecond
)

func newSaturatedConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.CPUSlowdown = saturatedSlowdown
	return config
}

// requireSharedLoop runs closed loops of step beside writes that saturate node 1. Both must progress.
func requireSharedLoop(s *sim.Script, workerCount, minStepCount int, step func(index int) error) {
	const minRatio = 0.6
	control := measureWriteRate(s, saturatedWorkerCount, saturatedDuration)
	stepCount, isStopped := 0, false
	var workers []*sim.Future
	for index := range workerCount {
		workers = append(workers, s.Control.StartTask(func() (err error) {
			for ; err == nil && !isStopped; stepCount++ {
				err = step(index)
			}
			return err
		}))
	}
	actual := measureWriteRate(s, saturatedWorkerCount, saturatedDuration)
	isStopped = true
	s.Require(actual >= minRatio*control && stepCount >= minStepCount, "%.0f writes per second and %d steps, expected at least %v of %.0f and %d",
		actual, stepCount, minRatio, control, minStepCount)
	for _, worker := range workers {
		s.RequireSuccess("run a worker", s.WaitForTask("a worker", worker))
	}
}

func TestStatusFloodGetsOnlyItsShare(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newSaturatedConfig(), func(s *sim.Script) {
		requireSharedLoop(s, 5*saturatedWorkerCount, 100, func(int) error {
			_, err := s.Store.GetStatus(s.NewContext(), api.NewTransactionID(s.Control.GetWallTime(), s.Random.Uint64(), 1))
			return err
		})
	})
}

func TestSpillsGetOnlyTheirShare(t *testing.T) {
	t.Parallel()
	config := newSaturatedConfig()
	config.Settings.SpillBytes = 32 << 10
	sim.RunScript(t, config, func(s *sim.Script) {
		value := make([]byte, config.Settings.SpillBytes/4)
		requireSharedLoop(s, 8, 2, func(index int) error {
			txn := s.Store.Begin()
			defer txn.Rollback()
			for row := range 5 {
				s.RequireSuccess("put", txn.Put(s.NewContext(), fmt.Appendf(nil, "b%d/%d", index, row), value))
			}
			return txn.Flush(s.NewContext())
		})
	})
}

func TestStartedTransactionOvertakesNewOnes(t *testing.T) {
	t.Parallel()
	const burstCount, maxCommitDuration = 1500, 100 * time.Millisecond
	sim.RunScript(t, newSaturatedConfig(), func(s *sim.Script) {
		txn := s.BeginWithLocks(sim.FirstKey)
		s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("1")))
		for range burstCount {
			s.ControlNetwork.SendOneWay(sim.FormatAddress(1), &api.Request{
				PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{[]byte("b")}}},
			})
		}
		s.SleepFor(5 * time.Millisecond)
		s.RequireMaxDuration("the commit", maxCommitDuration, func() { s.RequireSuccess("commit", txn.Commit(s.NewContext())) })
	})
}

// Such a commit first asks its home whether an earlier copy has been applied.
func TestDetachedCommitOnTwoPartitionsOvertakesBulkWork(t *testing.T) {
	t.Parallel()
	const queryCount, maxCommitDuration = 1500, 100 * time.Millisecond
	sim.RunScript(t, newSaturatedConfig(), func(s *sim.Script) {
		_, token, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil)
		s.RequireSuccess("begin", err)
		for range queryCount {
			id := api.NewTransactionID(s.Control.GetWallTime(), s.Random.Uint64(), 1)
			s.ControlNetwork.SendOneWay(sim.FormatAddress(1), &api.Request{
				PartitionId: 1, Body: &api.Request_Status{Status: &api.Status{TransactionId: id[:], Settle: true}},
			})
		}
		s.SleepFor(5 * time.Millisecond)
		s.RequireMaxDuration("the commit", maxCommitDuration, func() {
			s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token, client.Add(sim.FirstKey, -1), client.Add(sim.SecondKey, 1)))
		})
	})
}
