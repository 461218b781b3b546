package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

const (
	saturatedSlowdown    = 30
	saturatedWorkerCount = 100
	saturatedDuration    = 400 * time.Millisecond
)

func newSaturatedConfig() clusterConfig {
	config := newScriptConfig()
	config.cpuSlowdown = saturatedSlowdown
	return config
}

// requireSharedLoop runs closed loops of step beside writes that saturate node 1. Both must progress.
func (s *script) requireSharedLoop(workerCount, minStepCount int, step func(index int) error) {
	const minRatio = 0.6
	control := s.measureWriteRate(saturatedWorkerCount, saturatedDuration)
	stepCount, isStopped := 0, false
	var workers []*future
	for index := range workerCount {
		workers = append(workers, s.control.startTask(func() (err error) {
			for ; err == nil && !isStopped; stepCount++ {
				err = step(index)
			}
			return err
		}))
	}
	actual := s.measureWriteRate(saturatedWorkerCount, saturatedDuration)
	isStopped = true
	s.require(actual >= minRatio*control && stepCount >= minStepCount, "%.0f writes per second and %d steps, expected at least %v of %.0f and %d",
		actual, stepCount, minRatio, control, minStepCount)
	for _, worker := range workers {
		s.requireSuccess("run a worker", s.waitForTask("a worker", worker))
	}
}

func TestStatusFloodGetsOnlyItsShare(t *testing.T) {
	runScript(t, newSaturatedConfig(), func(s *script) {
		s.requireSharedLoop(5*saturatedWorkerCount, 100, func(int) error {
			_, err := s.store.GetStatus(s.newContext(), api.NewTransactionID(s.control.GetWallTime(), s.random.Uint64(), 1))
			return err
		})
	})
}

func TestSpillsGetOnlyTheirShare(t *testing.T) {
	config := newSaturatedConfig()
	config.settings.SpillBytes = 32 << 10
	runScript(t, config, func(s *script) {
		value := make([]byte, config.settings.SpillBytes/4)
		s.requireSharedLoop(8, 2, func(index int) error {
			txn := s.store.Begin()
			defer txn.Rollback()
			for row := range 5 {
				s.requireSuccess("put", txn.Put(s.newContext(), fmt.Appendf(nil, "b%d/%d", index, row), value))
			}
			return txn.Flush(s.newContext())
		})
	})
}

func TestStartedTransactionOvertakesNewOnes(t *testing.T) {
	const burstCount, maxCommitDuration = 1500, 100 * time.Millisecond
	runScript(t, newSaturatedConfig(), func(s *script) {
		txn := s.beginWithLocks(firstKey)
		s.requireSuccess("put", txn.Put(s.newContext(), firstKey, []byte("1")))
		for range burstCount {
			s.controlNetwork.SendOneWay(formatAddress(1), &api.Request{
				PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{[]byte("b")}}},
			})
		}
		s.sleepFor(5 * time.Millisecond)
		s.requireMaxDuration("the commit", maxCommitDuration, func() { s.requireSuccess("commit", txn.Commit(s.newContext())) })
	})
}

// Such a commit first asks its home whether an earlier copy has been applied.
func TestDetachedCommitOnTwoPartitionsOvertakesBulkWork(t *testing.T) {
	const queryCount, maxCommitDuration = 1500, 100 * time.Millisecond
	runScript(t, newSaturatedConfig(), func(s *script) {
		_, token, err := s.store.BeginDetached(s.newContext(), firstKey, nil)
		s.requireSuccess("begin", err)
		for range queryCount {
			id := api.NewTransactionID(s.control.GetWallTime(), s.random.Uint64(), 1)
			s.controlNetwork.SendOneWay(formatAddress(1), &api.Request{
				PartitionId: 1, Body: &api.Request_Status{Status: &api.Status{TransactionId: id[:], Settle: true}},
			})
		}
		s.sleepFor(5 * time.Millisecond)
		s.requireMaxDuration("the commit", maxCommitDuration, func() {
			s.requireSuccess("commit", s.store.CommitDetached(s.newContext(), token, client.Add(firstKey, -1), client.Add(secondKey, 1)))
		})
	})
}
