package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestUnlistedParticipantDiscardsItsWrites(t *testing.T) {
	for name, testCase := range map[string]struct {
		participants []uint64
		expected     string
	}{
		"listed":                   {[]uint64{2, 3, 1}, "30"},
		"committed on its parent":  {[]uint64{2, 3}, ""},
		"committed on a sole home": {nil, ""},
	} {
		for source, sendsFinish := range map[string]bool{"finish": true, "status": false} {
			t.Run(name+"/"+source, func(t *testing.T) {
				f := newFixture(t)
				txn := f.beginWithRemoteCoordinator()
				outcome := &api.Outcome{State: committed, Timestamp: txn.prepare(newAdd("a", 30)), Participants: testCase.participants}
				if sendsFinish {
					txn.sendFinish(outcome)
				}
				f.advanceTime(2 * service.SweepInterval)
				f.AnswerPeerCalls(&api.Response{Outcome: outcome})
				f.startTerm()
				f.requireValue("a", testCase.expected)
			})
		}
	}
}

func TestIncompleteFinishDiscardsNoWrites(t *testing.T) {
	f := newFixture(t)
	txn := f.beginWithRemoteCoordinator()
	timestamp := txn.prepare(newAdd("a", 30))
	f.requireError(txn.sendFinish(&api.Outcome{State: committed, Timestamp: timestamp, Participants: []uint64{2, 3}}), api.ErrorCode_ERROR_CODE_INVALID)
	txn.finishCommitted(timestamp)
	f.requireValue("a", "30")
}

func TestCoordinatorListsChildrenOfItsParticipants(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	timestamp := txn.prepare(newAdd("a", 30))
	query := txn.forceOutcome()
	// Only the records of partition 2 and of its child 3 name that child.
	vote := &api.Response{Outcome: &api.Outcome{State: prepared, Timestamp: timestamp, Participants: []uint64{1, 2, 3}}}
	f.AnswerPeerCalls(vote)
	f.requireWaiting(query)
	f.AnswerPeerCalls(vote)
	if actual := f.requireState(query, committed).Participants; len(actual) != 3 {
		t.Fatalf("participants are %v, expected 1, 2 and 3", actual)
	}
}

func TestInspectionIgnoresEarlierRound(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	timestamp := txn.prepare(newAdd("a", 30))
	inspection := &api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: txn.header.Id}}}
	earlier := f.send(inspection)
	// Partition 2 has sent its answer, and has then prepared.
	later := f.send(inspection)
	f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{}})
	f.requireState(earlier, api.TransactionState_TRANSACTION_STATE_UNDECIDED)
	f.requireWaiting(later)
	f.advanceTime(service.RetryInterval)
	f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: prepared, Timestamp: timestamp, Participants: []uint64{1, 2}}})
	f.requireState(later, committed)
}

// A participant with an earlier loss would answer a query with count 0 as lost, and not as aborted.
func TestCoordinatorQueriesWithLossCountsOfItsRecord(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	txn.header.Sequence, txn.header.HasLossCounts = 1, true
	commit := &api.Commit{Header: txn.header, Participants: []uint64{1, 2, 3}, LossCounts: []uint64{0, 5, 0}, Mutations: []*api.Mutation{newAdd("a", 30)}}
	f.requireState(f.send(&api.Request{Body: &api.Request_Commit{Commit: commit}}), prepared)
	f.requireWaiting(txn.forceOutcome())
	lossCountsByID := map[uint64]uint64{}
	for _, call := range f.PeerCalls {
		lossCountsByID[call.PartitionID] = call.Request.GetStatus().GetLossCount()
	}
	require.Equal(t, map[uint64]uint64{2: 5, 3: 0}, lossCountsByID)
}
