package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// divergeFromNode1 calls writeOnAllNodes, and then writeOnCopies while nodes 2 and 3 serve from
// earlier copies of their disks. It returns once node 1 has stopped the partitions.
func (s *script) divergeFromNode1(writeOnAllNodes, writeOnCopies func()) {
	restoreCopies := s.commitAfterCopies()
	writeOnAllNodes()
	s.sleepFor(time.Second)
	s.getMachine(1).crashProcess(crashKill)
	restoreCopies()
	s.sleepFor(2 * time.Second)
	s.store, s.admin = s.control.connectClient(s.getClientConfig()), s.control.connectAdmin()
	writeOnCopies()
	s.sleepFor(time.Second)
	s.getMachine(1).startProcess()
	s.requireLossReported(firstKey)
}

// getReportedStates returns nil if plan does not list id.
func getReportedStates(plan *admin.RecoveryPlan, id client.TransactionID) map[uint64]string {
	transactions := plan.ListTransactions()
	if index := slices.IndexFunc(transactions, func(t *admin.IncompleteTransaction) bool { return t.ID == id }); index >= 0 {
		return transactions[index].States
	}
	return nil
}

func TestReportOfDivergenceDistinguishesDiscardedCommits(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), divergenceSeedCount, func(s *script) {
		suffixes, ids := []string{"common", "original", "copies"}, map[string]client.TransactionID{}
		commitPayment := func(suffix string) {
			ids[suffix] = s.commitPair([]byte(string(firstKey)+suffix), []byte(string(secondKey)+suffix), "paid")
		}
		commitPayment("common")
		s.divergeFromNode1(func() { commitPayment("original") }, func() { commitPayment("copies") })
		plan := s.recoverPartitions()
		for _, suffix := range suffixes {
			expected := map[uint64]string{1: "discarded", 2: "discarded"}
			for index, key := range [][]byte{firstKey, secondKey} {
				_, found, err := s.store.Get(s.newContext(), []byte(string(key)+suffix))
				if s.requireSuccess("get", err); found {
					expected[uint64(index+1)] = "committed"
				}
			}
			actual := getReportedStates(plan, ids[suffix])
			s.require(maps.Equal(actual, expected), "the report has the states %v for the payment %q, expected %v", actual, suffix, expected)
		}
	})
}

// The copies split the partition, so the resumed log loses the rows of the upper half.
func TestReportOfDivergenceListsCommitThatLosesSplitOffRows(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		childKey, id := []byte("d"), client.TransactionID{}
		s.divergeFromNode1(func() {
			for _, nodeID := range []uint64{1, 2, 3, 1, 2, 3} {
				s.transferLeader(1, nodeID)
			}
			id = s.commitPair(firstKey, childKey, "paid")
		}, func() { s.createChild(childKey) })
		plan := s.recoverPartitions()
		s.requireValue(s.store, firstKey, "paid")
		s.requireValue(s.store, childKey, "")
		s.require(getReportedStates(plan, id) != nil, "the report has the transactions %v, expected %s", plan.ListTransactions(), id)
	})
}
