package sim

import (
	"bytes"
	"fmt"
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

func TestReportOfDivergedSplitsAgreesWithRows(t *testing.T) {
	// Each letter is a split key of the original disks or of the copies.
	for _, splits := range [][2]string{{"", "f"}, {"f", ""}, {"f", "f"}, {"f", "h"}, {"h", "f"}} {
		t.Run(fmt.Sprintf("%q", splits), func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
				var ids []client.TransactionID
				var keyPairs [][2][]byte
				commitPayments := func(suffix string) {
					s.store = s.control.connectClient(s.getClientConfig())
					for _, prefixes := range []string{"bx", "gx", "ix", "bg", "gi", "ij"} {
						keys := [2][]byte{[]byte(prefixes[:1] + prefixes + suffix), []byte(prefixes[1:] + prefixes + suffix)}
						ids, keyPairs = append(ids, s.commitPair(keys[0], keys[1], "paid")), append(keyPairs, keys)
					}
				}
				commitPayments("common")
				commonCount := len(ids)
				s.divergeFromNode1(func() {
					// Higher terms make node 1 the source of partition 1.
					for _, nodeID := range []uint64{1, 2, 3, 1, 2, 3} {
						s.transferLeader(1, nodeID)
					}
					commitPayments("original")
					s.splitAtKeys(splits[0])
					commitPayments("original-split")
				}, func() {
					commitPayments("copies")
					s.splitAtKeys(splits[1])
					commitPayments("copies-split")
				})
				plan := s.recoverPartitions()
				s.store = s.control.connectClient(s.getClientConfig())
				for index, id := range ids {
					var hasRows [2]bool
					for keyIndex, key := range keyPairs[index] {
						_, found, err := s.store.Get(s.newContext(), key)
						s.requireSuccess("get", err)
						hasRows[keyIndex] = found
					}
					states := getReportedStates(plan, id)
					description := fmt.Sprintf("the keys %q have the rows %v and the states %v", keyPairs[index], hasRows, states)
					s.require(hasRows[0] == hasRows[1] || states != nil, "%s, expected an entry", description)
					for partitionID, state := range states {
						s.require(index >= commonCount || state == "committed", "%s, expected only committed", description)
						for keyIndex, key := range keyPairs[index] {
							isParticipantKey := partitionID == getParticipantID(key, splits)
							s.require(!isParticipantKey || state == "unknown" || (state == "committed") == hasRows[keyIndex], "%s, expected them to agree", description)
						}
					}
				}
			})
		})
	}
}

// getParticipantID returns the partition that had key when TestReportOfDivergedSplitsAgreesWithRows wrote it.
func getParticipantID(key []byte, splits [2]string) uint64 {
	if key[0] == secondKey[0] {
		return 2
	}
	for index, suffix := range []string{"original-split", "copies-split"} {
		if bytes.HasSuffix(key, []byte(suffix)) && splits[index] != "" && string(key) >= splits[index] {
			return 3
		}
	}
	return 1
}
