package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// The storm of bench storm at 1/stormScale of its size and rates, on loops that are stormScale
// times slower. Every duration is therefore that of the full size.
const (
	stormScale            = 30
	stormPartitionCount   = 10
	stormTransactionCount = 60_000 / stormScale
	stormCommitInterval   = stormScale * time.Second / 3000
	stormValueBytes       = 1000
	maxStormCommitTime    = 100 * time.Millisecond
	maxStormDrainTime     = 2 * time.Second
)

// storm holds open transactions on the partitions from 3 on, which node 1 leads.
type storm struct {
	*script
	transactions []*stormTransaction
	tasks        []*future
	isEnded      bool
	// maxCommitTime is counted from a commit's scheduled time.
	maxCommitTime time.Duration
}

type stormTransaction struct {
	*client.Txn
	prefix string
	// lastTask is the latest statement or commit, for which the next one waits.
	lastTask     *future
	isCommitting bool
}

func newStormConfig() clusterConfig {
	config := newScriptConfig()
	config.settings.BulkBytes /= stormScale
	config.networkLatency = 200 * time.Microsecond
	for index := range stormPartitionCount {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
	}
	return config
}

func (s *storm) moveLeadersToFirstNode() {
	var transfers []*future
	for index := range uint64(stormPartitionCount) {
		transfers = append(transfers, s.startTransfer(index+3, 1))
	}
	for _, transfer := range transfers {
		s.requireSuccess("transfer", s.waitForTask("a transfer", transfer))
	}
}

func (s *storm) openTransactions() {
	s.moveLeadersToFirstNode()
	for index := range stormTransactionCount {
		txn := &stormTransaction{Txn: s.store.Begin(client.WithoutRebuild()), prefix: fmt.Sprintf("y%02d/%d/", index%stormPartitionCount, index)}
		s.transactions = append(s.transactions, txn)
		s.startWrite(txn, stormValueBytes)
		if index%stormPartitionCount == 0 {
			s.waitForTasks()
		}
	}
	s.waitForTasks()
	for _, m := range s.machines {
		m.cpuSlowdown = stormScale
	}
}

func (s *storm) startCall(txn *stormTransaction, call func() error) {
	previous := txn.lastTask
	txn.lastTask = s.control.startTask(func() error {
		for previous != nil && !previous.isDone {
			s.sleepFor(time.Millisecond)
		}
		return call()
	})
	s.tasks = append(s.tasks, txn.lastTask)
}

func (s *storm) startWrite(txn *stormTransaction, valueBytes int) {
	key := fmt.Appendf(nil, "%s%d", txn.prefix, s.now)
	s.startCall(txn, func() error {
		s.requireSuccess("put", txn.Put(s.newContext(), key, make([]byte, valueBytes)))
		return txn.Flush(s.newContext())
	})
}

func (s *storm) startCommit(txn *stormTransaction) {
	txn.isCommitting = true
	startTime := s.now
	s.startCall(txn, func() error {
		err := txn.Commit(s.newContext())
		if !s.isEnded {
			s.maxCommitTime = max(s.maxCommitTime, s.now-startTime)
		}
		return err
	})
}

// startArrivals calls start for one open transaction after another, one per interval.
func (s *storm) startArrivals(interval time.Duration, start func(*stormTransaction)) *future {
	return s.control.startTask(func() error {
		for index := 0; !s.isEnded; index++ {
			if txn := s.transactions[index%len(s.transactions)]; !txn.isCommitting {
				start(txn)
			}
			s.sleepFor(interval)
		}
		return nil
	})
}

func (s *storm) waitForTasks() {
	for _, task := range s.tasks {
		s.requireSuccess("a statement or commit", s.waitForTask("a statement or commit", task))
	}
	s.tasks = nil
}

// commitRemaining ends the arrivals, and requires that every transaction commits.
func (s *storm) commitRemaining() {
	// A commit that is pending for longer than its limit must not escape the measurement.
	for _, task := range s.tasks {
		s.requireSuccess("a statement or commit", s.waitForTask("a statement or commit", task))
	}
	s.isEnded = true
	for _, m := range s.machines {
		m.cpuSlowdown = 0
	}
	for index, txn := range s.transactions {
		if !txn.isCommitting {
			s.startCommit(txn)
		}
		if index%stormPartitionCount == 0 {
			s.waitForTasks()
		}
	}
	s.waitForTasks()
}

func TestDrainKeepsAllTransactionsWithShortCommits(t *testing.T) {
	testCases := []struct {
		name                        string
		idleTime, statementInterval time.Duration
		drainCount                  int
	}{
		{"just opened", 0, 0, 1},
		{"idle", 5 * time.Second, 0, 1},
		{"active", time.Second, 1250 * time.Millisecond, 1},
		{"three drains", 0, 0, 3},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			runScriptSeeds(t, newStormConfig(), 1, func(script *script) {
				s := &storm{script: script}
				s.openTransactions()
				if interval := testCase.statementInterval; interval > 0 {
					s.startArrivals(interval/stormTransactionCount, func(txn *stormTransaction) { s.startWrite(txn, 100) })
				}
				s.sleepFor(testCase.idleTime)
				s.startArrivals(stormCommitInterval, s.startCommit)
				for drainIndex := range testCase.drainCount {
					if drainIndex > 0 {
						s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), 1))
						s.moveLeadersToFirstNode()
					}
					startTime := s.now
					s.requireMaxDuration("the drain", maxStormDrainTime, func() { s.requireSuccess("drain", s.admin.Drain(s.newContext(), 1)) })
					t.Logf("the drain took %v", s.now-startTime)
				}
				// The third voters catch up on the handoffs after the drain.
				s.sleepFor(500 * time.Millisecond)
				s.commitRemaining()
				t.Logf("the slowest commit took %v", s.maxCommitTime)
				s.require(s.maxCommitTime <= maxStormCommitTime, "the slowest commit took %v, expected at most %v", s.maxCommitTime, maxStormCommitTime)
			})
		})
	}
}

// Each statement changes a large context faster than the copy can export it again.
func TestSwitchPauseIsBoundedWhileLargeContextsChange(t *testing.T) {
	const transactionCount, valueBytes, statementInterval = 100, 200_000, 200 * time.Millisecond
	config := newStormConfig()
	config.settings.StepBytes /= stormScale
	runScriptSeeds(t, config, 1, func(script *script) {
		s := &storm{script: script}
		for index := range transactionCount {
			s.transactions = append(s.transactions, &stormTransaction{Txn: s.store.Begin(client.WithoutRebuild()), prefix: fmt.Sprintf("b%d/", index)})
			s.startWrite(s.transactions[index], valueBytes)
			s.waitForTasks()
		}
		for _, m := range s.machines {
			m.cpuSlowdown = stormScale
		}
		s.startArrivals(statementInterval/transactionCount, func(txn *stormTransaction) {
			if txn.lastTask.isDone {
				s.startWrite(txn, 1)
			}
		})
		transfer := s.control.startTask(func() error {
			_, err := s.admin.TransferLeader(s.newContext(), 1, 3)
			return err
		})
		for !transfer.isDone {
			s.requireMaxDuration("a new transaction", time.Second, func() { s.putValue(firstKey, "during the switch") })
		}
		s.requireSuccess("transfer", s.waitForTask("the transfer", transfer))
		s.commitRemaining()
	})
}
