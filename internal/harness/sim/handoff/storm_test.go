package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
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
	*sim.Script
	transactions []*stormTransaction
	tasks        []*sim.Future
	isEnded      bool
	// maxCommitTime is counted from a commit's scheduled time.
	maxCommitTime time.Duration
}

type stormTransaction struct {
	*client.Txn
	prefix string
	// lastTask is the latest statement or commit, for which the next one waits.
	lastTask     *sim.Future
	isCommitting bool
}

func newStormConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.Settings.BulkBytes /= stormScale
	config.NetworkLatency = 200 * time.Microsecond
	for index := range stormPartitionCount {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%02d", index))
	}
	return config
}

func (s *storm) moveLeadersToFirstNode() {
	var transfers []*sim.Future
	for index := range uint64(stormPartitionCount) {
		transfers = append(transfers, s.StartTransfer(index+3, 1))
	}
	for _, transfer := range transfers {
		s.RequireSuccess("transfer", s.WaitForTask("a transfer", transfer))
	}
}

func (s *storm) openTransactions() {
	s.moveLeadersToFirstNode()
	for index := range stormTransactionCount {
		txn := &stormTransaction{Txn: s.Store.Begin(client.WithoutRebuild()), prefix: fmt.Sprintf("y%02d/%d/", index%stormPartitionCount, index)}
		s.transactions = append(s.transactions, txn)
		s.startWrite(txn, stormValueBytes)
		if index%stormPartitionCount == 0 {
			s.waitForTasks()
		}
	}
	s.waitForTasks()
	for _, m := range s.Machines {
		m.CPUSlowdown = stormScale
	}
}

func (s *storm) startCall(txn *stormTransaction, call func() error) {
	previous := txn.lastTask
	txn.lastTask = s.Control.StartTask(func() error {
		for previous != nil && !previous.IsDone {
			s.SleepFor(time.Millisecond)
		}
		return call()
	})
	s.tasks = append(s.tasks, txn.lastTask)
}

func (s *storm) startWrite(txn *stormTransaction, valueBytes int) {
	key := fmt.Appendf(nil, "%s%d", txn.prefix, s.Now)
	s.startCall(txn, func() error {
		s.RequireSuccess("put", txn.Put(s.NewContext(), key, make([]byte, valueBytes)))
		return txn.Flush(s.NewContext())
	})
}

func (s *storm) startCommit(txn *stormTransaction) {
	txn.isCommitting = true
	startTime := s.Now
	s.startCall(txn, func() error {
		err := txn.Commit(s.NewContext())
		if !s.isEnded {
			s.maxCommitTime = max(s.maxCommitTime, s.Now-startTime)
		}
		return err
	})
}

// startArrivals calls start for one open transaction after another, one per interval.
func (s *storm) startArrivals(interval time.Duration, start func(*stormTransaction)) *sim.Future {
	return s.Control.StartTask(func() error {
		for index := 0; !s.isEnded; index++ {
			if txn := s.transactions[index%len(s.transactions)]; !txn.isCommitting {
				start(txn)
			}
			s.SleepFor(interval)
		}
		return nil
	})
}

func (s *storm) waitForTasks() {
	for _, task := range s.tasks {
		s.RequireSuccess("a statement or commit", s.WaitForTask("a statement or commit", task))
	}
	s.tasks = nil
}

// commitRemaining ends the arrivals, and requires that every transaction commits.
func (s *storm) commitRemaining() {
	// A commit that is pending for longer than its limit must not escape the measurement.
	for _, task := range s.tasks {
		s.RequireSuccess("a statement or commit", s.WaitForTask("a statement or commit", task))
	}
	s.isEnded = true
	for _, m := range s.Machines {
		m.CPUSlowdown = 0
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
	t.Parallel()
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
			sim.RunScriptSeeds(t, newStormConfig(), 1, func(script *sim.Script) {
				s := &storm{Script: script}
				s.openTransactions()
				if interval := testCase.statementInterval; interval > 0 {
					s.startArrivals(interval/stormTransactionCount, func(txn *stormTransaction) { s.startWrite(txn, 100) })
				}
				s.SleepFor(testCase.idleTime)
				s.startArrivals(stormCommitInterval, s.startCommit)
				for drainIndex := range testCase.drainCount {
					if drainIndex > 0 {
						s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 1))
						s.moveLeadersToFirstNode()
					}
					startTime := s.Now
					s.RequireMaxDuration("the drain", maxStormDrainTime, func() { s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 1)) })
					t.Logf("the drain took %v", s.Now-startTime)
				}
				// The third voters catch up on the handoffs after the drain.
				s.SleepFor(500 * time.Millisecond)
				s.commitRemaining()
				t.Logf("the slowest commit took %v", s.maxCommitTime)
				s.Require(s.maxCommitTime <= maxStormCommitTime, "the slowest commit took %v, expected at most %v", s.maxCommitTime, maxStormCommitTime)
			})
		})
	}
}

// Each statement changes a large context faster than the copy can export it again.
func TestSwitchPauseIsBoundedWhileLargeContextsChange(t *testing.T) {
	t.Parallel()
	const transactionCount, valueBytes, statementInterval = 100, 200_000, 200 * time.Millisecond
	config := newStormConfig()
	config.Settings.StepBytes /= stormScale
	sim.RunScriptSeeds(t, config, 1, func(script *sim.Script) {
		s := &storm{Script: script}
		for index := range transactionCount {
			s.transactions = append(s.transactions, &stormTransaction{Txn: s.Store.Begin(client.WithoutRebuild()), prefix: fmt.Sprintf("b%d/", index)})
			s.startWrite(s.transactions[index], valueBytes)
			s.waitForTasks()
		}
		for _, m := range s.Machines {
			m.CPUSlowdown = stormScale
		}
		s.startArrivals(statementInterval/transactionCount, func(txn *stormTransaction) {
			if txn.lastTask.IsDone {
				s.startWrite(txn, 1)
			}
		})
		transfer := s.Control.StartTask(func() error {
			_, err := s.Admin.TransferLeader(s.NewContext(), 1, 3)
			return err
		})
		for !transfer.IsDone {
			s.RequireMaxDuration("a new transaction", time.Second, func() { s.PutValue(sim.FirstKey, "during the switch") })
		}
		s.RequireSuccess("transfer", s.WaitForTask("the transfer", transfer))
		s.commitRemaining()
	})
}
