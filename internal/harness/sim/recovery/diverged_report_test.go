package recovery

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// divergeFromNode1 calls writeOnAllNodes, and then writeOnCopies while nodes 2 and 3 serve from
// earlier copies of their disks. It returns once node 1 has stopped the partitions.
func divergeFromNode1(s *sim.Script, writeOnAllNodes, writeOnCopies func()) {
	restoreCopies := commitAfterCopies(s)
	writeOnAllNodes()
	s.SleepFor(time.Second)
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	restoreCopies()
	s.SleepFor(2 * time.Second)
	s.Store, s.Admin = s.Control.ConnectClient(s.GetClientConfig()), s.Control.ConnectAdmin()
	writeOnCopies()
	s.SleepFor(time.Second)
	s.GetMachine(1).StartProcess()
	s.RequireLossReported(sim.FirstKey)
}

func TestReportOfDivergenceDistinguishesDiscardedCommits(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
		suffixes, ids := []string{"common", "original", "copies"}, map[string]client.TransactionID{}
		commitPayment := func(suffix string) {
			ids[suffix] = s.CommitPair([]byte(string(sim.FirstKey)+suffix), []byte(string(sim.SecondKey)+suffix), "paid")
		}
		commitPayment("common")
		divergeFromNode1(s, func() { commitPayment("original") }, func() { commitPayment("copies") })
		plan := s.RecoverPartitions()
		for _, suffix := range suffixes {
			expected := map[uint64]string{1: "discarded", 2: "discarded"}
			for index, key := range [][]byte{sim.FirstKey, sim.SecondKey} {
				_, found, err := s.Store.Get(s.NewContext(), []byte(string(key)+suffix))
				if s.RequireSuccess("get", err); found {
					expected[uint64(index+1)] = "committed"
				}
			}
			actual := sim.GetReportedStates(plan, ids[suffix])
			s.Require(maps.Equal(actual, expected), "the report has the states %v for the payment %q, expected %v", actual, suffix, expected)
		}
	})
}

// The copies split the partition, so the resumed log loses the rows of the upper half.
func TestReportOfDivergenceListsCommitThatLosesSplitOffRows(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		childKey, id := []byte("d"), client.TransactionID{}
		divergeFromNode1(s, func() {
			for _, nodeID := range []uint64{1, 2, 3, 1, 2, 3} {
				s.TransferLeader(1, nodeID)
			}
			id = s.CommitPair(sim.FirstKey, childKey, "paid")
		}, func() { s.CreateChild(childKey) })
		plan := s.RecoverPartitions()
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.RequireValue(s.Store, childKey, "")
		s.Require(sim.GetReportedStates(plan, id) != nil, "the report has the transactions %v, expected %s", plan.ListTransactions(), id)
	})
}

func TestReportOfDivergedSplitsAgreesWithRows(t *testing.T) {
	t.Parallel()
	// Each letter is a split key of the original disks or of the copies.
	for _, splits := range [][2]string{{"", "f"}, {"f", ""}, {"f", "f"}, {"f", "h"}, {"h", "f"}} {
		t.Run(fmt.Sprintf("%q", splits), func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				var ids []client.TransactionID
				var keyPairs [][2][]byte
				commitPayments := func(suffix string) {
					s.Store = s.Control.ConnectClient(s.GetClientConfig())
					for _, prefixes := range []string{"bx", "gx", "ix", "bg", "gi", "ij"} {
						keys := [2][]byte{[]byte(prefixes[:1] + prefixes + suffix), []byte(prefixes[1:] + prefixes + suffix)}
						ids, keyPairs = append(ids, s.CommitPair(keys[0], keys[1], "paid")), append(keyPairs, keys)
					}
				}
				commitPayments("common")
				commonCount := len(ids)
				divergeFromNode1(s, func() {
					// Higher terms make node 1 the source of partition 1.
					for _, nodeID := range []uint64{1, 2, 3, 1, 2, 3} {
						s.TransferLeader(1, nodeID)
					}
					commitPayments("original")
					splitAtKeys(s, splits[0])
					commitPayments("original-split")
				}, func() {
					commitPayments("copies")
					splitAtKeys(s, splits[1])
					commitPayments("copies-split")
				})
				plan := s.RecoverPartitions()
				s.Store = s.Control.ConnectClient(s.GetClientConfig())
				for index, id := range ids {
					var hasRows [2]bool
					for keyIndex, key := range keyPairs[index] {
						_, found, err := s.Store.Get(s.NewContext(), key)
						s.RequireSuccess("get", err)
						hasRows[keyIndex] = found
					}
					states := sim.GetReportedStates(plan, id)
					description := fmt.Sprintf("the keys %q have the rows %v and the states %v", keyPairs[index], hasRows, states)
					s.Require(hasRows[0] == hasRows[1] || states != nil, "%s, expected an entry", description)
					for partitionID, state := range states {
						s.Require(index >= commonCount || state == "committed", "%s, expected only committed", description)
						for keyIndex, key := range keyPairs[index] {
							isParticipantKey := partitionID == getParticipantID(key, splits)
							s.Require(!isParticipantKey || state == "unknown" || (state == "committed") == hasRows[keyIndex], "%s, expected them to agree", description)
						}
					}
				}
			})
		})
	}
}

// getParticipantID returns the partition that had key when TestReportOfDivergedSplitsAgreesWithRows wrote it.
func getParticipantID(key []byte, splits [2]string) uint64 {
	if key[0] == sim.SecondKey[0] {
		return 2
	}
	for index, suffix := range []string{"original-split", "copies-split"} {
		if bytes.HasSuffix(key, []byte(suffix)) && splits[index] != "" && string(key) >= splits[index] {
			return 3
		}
	}
	return 1
}
