package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const boundedStepBytes = 16 * boundedChunkBytes

// boundedChunkBytes exceeds the context of a payment, as a chunk does in production.
const boundedChunkBytes = 8000

func newBoundedHandoffConfig() clusterConfig {
	config := newScriptConfig()
	config.settings.BulkBytes, config.settings.StepBytes = boundedChunkBytes, boundedStepBytes
	return config
}

// requireBoundedTurns requires that no turn of node 1 sends node 2 more than a step of entries during run.
func (s *script) requireBoundedTurns(run func()) {
	bytesByTime, maxBytes := map[time.Duration]int{}, 0
	observer := s.network.addFilter(false, func(p *packet) bool {
		if p.from == 1 && p.to == 2 {
			bytesByTime[s.now] += getEntryBytes(p)
			maxBytes = max(maxBytes, bytesByTime[s.now])
		}
		return false
	})
	run()
	s.network.removeFilter(observer)
	s.require(maxBytes > boundedChunkBytes/2 && maxBytes <= boundedStepBytes, "the largest turn sent %d bytes, expected a chunk to %d", maxBytes, boundedStepBytes)
}

func (s *script) waitForAll(name string, tasks []*future) {
	for _, task := range tasks {
		s.requireSuccess(name, s.waitForTask(name, task))
	}
}

func TestSplitCopiesOpenTransactionsInSteps(t *testing.T) {
	runScriptSeeds(t, newBoundedHandoffConfig(), 2, func(s *script) {
		commitParent, commitChild := s.openIdleTransactions("c", 40, boundedChunkBytes), s.openIdleTransactions("e", 40, boundedChunkBytes)
		s.requireBoundedTurns(func() {
			_, err := s.admin.SplitPartition(s.newContext(), []byte("d"))
			s.requireSuccess("split", err)
		})
		commitParent()
		commitChild()
	})
}

func TestTermForEmptyFollowerCopiesOpenTransactionsInSteps(t *testing.T) {
	runScriptSeeds(t, newBoundedHandoffConfig(), 2, func(s *script) {
		commitAll, term := s.openIdleTransactions("c", 80, boundedChunkBytes), s.locatePartition(1).Term
		s.requireBoundedTurns(func() {
			s.wipeDisks(3)
			s.waitUntil("partition 1 has a new term", func() error {
				if s.locatePartition(1).Term == term {
					return fmt.Errorf("the term is still %d", term)
				}
				return nil
			})
		})
		commitAll()
	})
}

func TestTransactionsOpenedDuringCopyDoNotEnlargeSeal(t *testing.T) {
	runScriptSeeds(t, newBoundedHandoffConfig(), 2, func(s *script) {
		commitAll := s.openIdleTransactions("c", 40, boundedChunkBytes)
		var writers []*future
		s.requireBoundedTurns(func() {
			transfer := s.startTransfer(1, 2)
			s.waitForStep(stepHandoffChunkEntry)
			for index := range 300 {
				writers = append(writers, s.control.startTask(func() error {
					txn := s.openTransaction(fmt.Appendf(nil, "d%d", index), boundedChunkBytes)
					s.sleepFor(time.Second)
					return txn.Commit(s.newContext())
				}))
			}
			s.requireSuccess("transfer", s.waitForTask("the transfer", transfer))
		})
		s.waitForAll("a writer", writers)
		commitAll()
	})
}

func TestSmallHandoffsOfDrainShareOneBudget(t *testing.T) {
	const partitionCount = 40
	config := newBoundedHandoffConfig()
	for index := range partitionCount {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
	}
	runScriptSeeds(t, config, 2, func(s *script) {
		var commits []func()
		for index := range uint64(partitionCount) {
			s.transferLeader(index+3, 1)
			commits = append(commits, s.openIdleTransactions(fmt.Sprintf("y%02d/", index), 1, boundedChunkBytes*7/8))
		}
		maxPausedCount, pausedCount := 0, 0
		s.addTrigger(stepSealEntry, func(route link) bool {
			if route.from == 1 {
				pausedCount++
				maxPausedCount = max(maxPausedCount, pausedCount)
			}
			return false
		})
		s.addTrigger(stepFirstEntryOfTerm, func(route link) bool {
			if route.from == 1 {
				pausedCount--
			}
			return false
		})
		s.requireSuccess("drain", s.admin.Drain(s.newContext(), 1))
		s.require(maxPausedCount > 0 && maxPausedCount <= partitionCount/2, "%d partitions were sealed at once, expected 1 to %d", maxPausedCount, partitionCount/2)
		for _, commitAll := range commits {
			commitAll()
		}
	})
}

func TestCommitWithFlushDoesNotWaitForCopy(t *testing.T) {
	runScriptSeeds(t, newBoundedHandoffConfig(), 2, func(s *script) {
		small := s.openTransaction([]byte("b"), 10)
		var large []*client.Txn
		for index := range 200 {
			large = append(large, s.openTransaction(fmt.Appendf(nil, "c%d", index), boundedChunkBytes))
		}
		s.delayPeerData(0, 20*time.Millisecond)
		tasks := []*future{s.control.startTask(func() error {
			s.transferLeader(1, 2)
			return nil
		})}
		s.sleepFor(time.Second)
		for _, txn := range large[:30] {
			tasks = append(tasks, s.control.startTask(func() error {
				_, _, err := txn.Get(s.newContext(), []byte("d"))
				return err
			}))
		}
		s.sleepFor(20 * time.Millisecond)
		s.requireSuccess("put", small.Put(s.newContext(), firstKey, []byte("0")))
		s.requireMaxDuration("the commit", 200*time.Millisecond, func() {
			s.requireSuccess("commit", small.Commit(s.newContext(), client.Add(firstKey, 100)))
		})
		s.require(!tasks[0].isDone, "the switch ended before the commit")
		s.waitForAll("the transfer or a read", tasks)
		s.network.getDelay = nil
		for _, txn := range large {
			s.requireSuccess("commit", txn.Commit(s.newContext()))
		}
	})
}

func TestWaitingSplitDoesNotDelaySwitch(t *testing.T) {
	config := newScriptConfig()
	runScript(t, config, func(s *script) {
		large := s.openTransaction(firstKey, 2*config.settings.SpillBytes)
		split := s.control.startTask(func() error {
			_, err := s.admin.SplitPartition(s.newContext(), []byte("d"))
			return err
		})
		s.sleepFor(200 * time.Millisecond)
		s.requireMaxDuration("the switch", 200*time.Millisecond, func() { s.transferLeader(1, 2) })
		s.require(s.waitForTask("the split", split) != nil, "the partition was split during a large transaction")
		s.requireSuccess("commit", large.Commit(s.newContext()))
	})
}
