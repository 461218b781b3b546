package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

func (s *script) summarizeFirstPartition() admin.PartitionSummary {
	overview, err := s.admin.GetOverview(s.newContext(), &api.GetNodeStatus{})
	s.requireSuccess("get the overview", err)
	return overview.Partitions[0]
}

func TestPartitionIsUnavailableWhileFollowerWaitsForDeadVoter(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.getMachine(3).crashProcess(crashKill)
		s.getMachine(2).crashProcess(crashKill)
		s.getMachine(2).startProcess()
		s.sleepFor(10 * time.Second)
		summary := s.summarizeFirstPartition()
		s.require(summary.State == admin.PartitionUnavailable && strings.Contains(summary.Detail, "nodes [3]"),
			"partition 1 is %s with detail %q, expected an outage that names node 3", summary.State, summary.Detail)
		s.getMachine(3).startProcess()
		s.sleepFor(10 * time.Second)
		summary = s.summarizeFirstPartition()
		s.require(summary.State == admin.PartitionServing, "partition 1 is %s, expected serving", summary.State)
	})
}

func TestSuggestedRecoveryNamesDemotedDeadReplica(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		for _, nodeID := range []uint64{3, 2} {
			s.getMachine(nodeID).crashProcess(crashKill)
			s.sleepFor(10 * time.Second)
		}
		detail := s.summarizeFirstPartition().Detail
		s.require(strings.Contains(detail, `--lost-nodes 2,3"`), "the detail is %q, expected a command with nodes 2 and 3", detail)
		s.planRecovery(2, 3)
	})
}

func TestTransactionsAreListedDuringWideOutage(t *testing.T) {
	config := newScriptConfig()
	for index := range 600 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%04d", index))
	}
	runScriptSeeds(t, config, 1, func(s *script) {
		s.joinNode()
		s.completeMove(1, 3, 4)
		s.getMachine(2).crashProcess(crashKill)
		s.getMachine(3).crashProcess(crashKill)
		s.sleepFor(time.Second)
		txn := s.lockKeys(firstKey)
		transactions, err := s.admin.ListTransactions(s.control.newTimeoutContext(8*time.Second), 0)
		s.require(err == nil && len(transactions) == 1, "the listing returned %v, %v, expected one transaction", transactions, err)
		txn.Rollback()
	})
}
