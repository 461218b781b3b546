package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

const boundedStepBytes = 16 * boundedChunkBytes

// boundedChunkBytes exceeds the context of a payment, as a chunk does in production.
const boundedChunkBytes = 8000

func newBoundedHandoffConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.Settings.BulkBytes, config.Settings.StepBytes = boundedChunkBytes, boundedStepBytes
	return config
}

// requireBoundedTurns requires that no turn of node 1 sends node 2 more than a step of entries during run.
func requireBoundedTurns(s *sim.Script, run func()) {
	bytesByTime, maxBytes := map[time.Duration]int{}, 0
	observer := s.Network.AddFilter(false, func(p *sim.Packet) bool {
		if p.From == 1 && p.To == 2 {
			bytesByTime[s.Now] += sim.GetEntryBytes(p)
			maxBytes = max(maxBytes, bytesByTime[s.Now])
		}
		return false
	})
	run()
	s.Network.RemoveFilter(observer)
	s.Require(maxBytes > boundedChunkBytes/2 && maxBytes <= boundedStepBytes, "the largest turn sent %d bytes, expected a chunk to %d", maxBytes, boundedStepBytes)
}

func TestSplitCopiesOpenTransactionsInSteps(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newBoundedHandoffConfig(), 2, func(s *sim.Script) {
		commitParent, commitChild := openIdleTransactions(s, "c", 40, boundedChunkBytes), openIdleTransactions(s, "e", 40, boundedChunkBytes)
		requireBoundedTurns(s, func() {
			_, err := s.Admin.SplitPartition(s.NewContext(), []byte("d"))
			s.RequireSuccess("split", err)
		})
		commitParent()
		commitChild()
	})
}

func TestTermForEmptyFollowerCopiesOpenTransactionsInSteps(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newBoundedHandoffConfig(), 2, func(s *sim.Script) {
		commitAll, term := openIdleTransactions(s, "c", 80, boundedChunkBytes), s.LocatePartition(1).Term
		requireBoundedTurns(s, func() {
			s.WipeDisks(3)
			s.WaitUntil("partition 1 has a new term", func() error {
				if s.LocatePartition(1).Term == term {
					return fmt.Errorf("the term is still %d", term)
				}
				return nil
			})
		})
		commitAll()
	})
}

func TestTransactionsOpenedDuringCopyDoNotEnlargeSeal(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newBoundedHandoffConfig(), 2, func(s *sim.Script) {
		commitAll := openIdleTransactions(s, "c", 40, boundedChunkBytes)
		var writers []*sim.Future
		requireBoundedTurns(s, func() {
			transfer := s.StartTransfer(1, 2)
			waitForStep(s, sim.StepHandoffChunkEntry)
			for index := range 300 {
				writers = append(writers, s.Control.StartTask(func() error {
					txn := openTransaction(s, fmt.Appendf(nil, "d%d", index), boundedChunkBytes)
					s.SleepFor(time.Second)
					return txn.Commit(s.NewContext())
				}))
			}
			s.RequireSuccess("transfer", s.WaitForTask("the transfer", transfer))
		})
		s.WaitForAll("a writer", writers)
		commitAll()
	})
}

func TestSmallHandoffsOfDrainShareOneBudget(t *testing.T) {
	t.Parallel()
	const partitionCount = 40
	config := newBoundedHandoffConfig()
	for index := range partitionCount {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%02d", index))
	}
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		var commits []func()
		for index := range uint64(partitionCount) {
			s.TransferLeader(index+3, 1)
			commits = append(commits, openIdleTransactions(s, fmt.Sprintf("y%02d/", index), 1, boundedChunkBytes*7/8))
		}
		maxPausedCount, pausedCount := 0, 0
		s.AddTrigger(sim.StepSealEntry, func(route sim.Link) bool {
			if route.From == 1 {
				pausedCount++
				maxPausedCount = max(maxPausedCount, pausedCount)
			}
			return false
		})
		s.AddTrigger(sim.StepFirstEntryOfTerm, func(route sim.Link) bool {
			if route.From == 1 {
				pausedCount--
			}
			return false
		})
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 1))
		s.Require(maxPausedCount > 0 && maxPausedCount <= partitionCount/2, "%d partitions were sealed at once, expected 1 to %d", maxPausedCount, partitionCount/2)
		for _, commitAll := range commits {
			commitAll()
		}
	})
}

func TestCommitWithFlushDoesNotWaitForCopy(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newBoundedHandoffConfig(), 2, func(s *sim.Script) {
		small := openTransaction(s, []byte("b"), 10)
		var large []*client.Txn
		for index := range 200 {
			large = append(large, openTransaction(s, fmt.Appendf(nil, "c%d", index), boundedChunkBytes))
		}
		delayPeerData(s, 0, 20*time.Millisecond)
		tasks := []*sim.Future{s.Control.StartTask(func() error {
			s.TransferLeader(1, 2)
			return nil
		})}
		s.SleepFor(time.Second)
		for _, txn := range large[:30] {
			tasks = append(tasks, s.Control.StartTask(func() error {
				_, _, err := txn.Get(s.NewContext(), []byte("d"))
				return err
			}))
		}
		s.SleepFor(20 * time.Millisecond)
		s.RequireSuccess("put", small.Put(s.NewContext(), sim.FirstKey, []byte("0")))
		s.RequireMaxDuration("the commit", 200*time.Millisecond, func() {
			s.RequireSuccess("commit", small.Commit(s.NewContext(), client.Add(sim.FirstKey, 100)))
		})
		s.Require(!tasks[0].IsDone, "the switch ended before the commit")
		s.WaitForAll("the transfer or a read", tasks)
		s.Network.GetDelay = nil
		for _, txn := range large {
			s.RequireSuccess("commit", txn.Commit(s.NewContext()))
		}
	})
}

func TestWaitingSplitDoesNotDelaySwitch(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	sim.RunScript(t, config, func(s *sim.Script) {
		large := openTransaction(s, sim.FirstKey, 2*config.Settings.SpillBytes)
		split := s.Control.StartTask(func() error {
			_, err := s.Admin.SplitPartition(s.NewContext(), []byte("d"))
			return err
		})
		s.SleepFor(200 * time.Millisecond)
		s.RequireMaxDuration("the switch", 200*time.Millisecond, func() { s.TransferLeader(1, 2) })
		s.Require(s.WaitForTask("the split", split) != nil, "the partition was split during a large transaction")
		s.RequireSuccess("commit", large.Commit(s.NewContext()))
	})
}
