package txn

import (
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// unknownID is not in the fixture's directory.
	unknownID = 9

	unknownParticipant = api.AbortCause_ABORT_CAUSE_UNKNOWN_PARTICIPANT
)

func TestCommitWithUnknownParticipantAbortsDurably(t *testing.T) {
	f := newFixture(t)
	txn, participants := f.begin(), []uint64{1, 2, unknownID}
	txn.putRow("a", "1")
	f.requireWaiting(txn.sendCommit(participants, nil))
	read := f.requireWaiting(f.begin().readKey("a"))
	f.advanceTime(participantTimeout / 2)
	resent := f.requireWaiting(txn.sendCommit(participants, nil))
	f.advanceTime(participantTimeout / 2)
	f.requireAbort(resent, unknownParticipant)
	if actual := resent.Response.Outcome.Participants; !slices.Equal(actual, []uint64{unknownID}) {
		t.Errorf("the outcome names partitions %v, expected only %d", actual, unknownID)
	}
	f.requireResult(read, "")

	f.LastPartitionID = unknownID
	f.startTerm()
	f.requireAbort(txn.sendCommit(participants, nil), unknownParticipant)
}

func TestCommitWithUnknownCoordinatorTakesNoLocks(t *testing.T) {
	f := newFixture(t)
	txn, id := f.begin(), api.NewTransactionID(f.GetWallTime(), 0, unknownID)
	txn.header.Id = id[:]
	commit := f.requireWaiting(txn.submitCommit([]uint64{unknownID, 1}, newPut("a", "1")))
	f.requireState(f.begin().commit(newPut("a", "2")), committed)
	f.advanceTime(participantTimeout)
	f.requireAbort(commit, unknownParticipant)
}

func TestCommitPreparesOnceRouteArrives(t *testing.T) {
	f := newFixture(t)
	commit := f.begin().submitCommit([]uint64{1, unknownID}, newPut("a", "1"))
	f.advanceTime(participantTimeout / 2)
	f.requireWaiting(commit)
	f.LastPartitionID = unknownID
	f.advanceTime(participantPollInterval)
	f.requireState(commit, prepared)
}

func TestFinishWithUnknownParticipantIsRefused(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	outcome := &api.Outcome{State: committed, Timestamp: txn.prepare(newPut("a", "1")), Participants: []uint64{1, 2, unknownID}}
	f.requireError(txn.sendFinish(outcome), api.ErrorCode_ERROR_CODE_INVALID)
}
