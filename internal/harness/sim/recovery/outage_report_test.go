package recovery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func summarizeFirstPartition(s *sim.Script) admin.PartitionSummary {
	overview, err := s.Admin.GetOverview(s.NewContext(), &api.GetNodeStatus{})
	s.RequireSuccess("get the overview", err)
	return overview.Partitions[0]
}

func TestPartitionIsUnavailableWhileFollowerWaitsForDeadVoter(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.GetMachine(2).StartProcess()
		s.SleepFor(10 * time.Second)
		summary := summarizeFirstPartition(s)
		s.Require(summary.State == admin.PartitionUnavailable && strings.Contains(summary.Detail, "nodes [3]"),
			"partition 1 is %s with detail %q, expected an outage that names node 3", summary.State, summary.Detail)
		s.GetMachine(3).StartProcess()
		s.SleepFor(10 * time.Second)
		summary = summarizeFirstPartition(s)
		s.Require(summary.State == admin.PartitionServing, "partition 1 is %s, expected serving", summary.State)
	})
}

func TestSuggestedRecoveryNamesDemotedDeadReplica(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		for _, nodeID := range []uint64{3, 2} {
			s.GetMachine(nodeID).CrashProcess(sim.CrashKill)
			s.SleepFor(10 * time.Second)
		}
		detail := summarizeFirstPartition(s).Detail
		s.Require(strings.Contains(detail, `--lost-nodes 2,3"`), "the detail is %q, expected a command with nodes 2 and 3", detail)
		planRecovery(s, 2, 3)
	})
}

func TestTransactionsAreListedDuringWideOutage(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	for index := range 600 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.JoinNode()
		s.CompleteMove(1, 3, 4)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.SleepFor(time.Second)
		txn := s.LockKeys(sim.FirstKey)
		transactions, err := s.Admin.ListTransactions(s.Control.NewTimeoutContext(8*time.Second), 0)
		s.Require(err == nil && len(transactions) == 1, "the listing returned %v, %v, expected one transaction", transactions, err)
		txn.Rollback()
	})
}

func TestShortTransactionIsListedBesideSilentNode(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		txn := s.LockKeys(sim.FirstKey)
		s.GetMachine(3).Process.IsPaused = true
		s.Control.Go(func() {
			s.SleepFor(time.Second)
			txn.Rollback()
		})
		transactions, err := s.Admin.ListTransactions(s.NewContext(), 0)
		s.Require(err == nil && len(transactions) == 1, "the listing returned %v, %v, expected one transaction", transactions, err)
		s.GetMachine(3).Process.ResumeExecution()
	})
}
