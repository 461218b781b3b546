package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestNextWriterRunsBeforeCommitIsApplied(t *testing.T) {
	f := newFixture(t)
	holder := f.begin()
	timestamp := holder.prepare(newPut("a", "1"))
	writer := f.requireWaiting(f.begin().execute(&api.Statement{Keys: []*api.KeyRead{{Key: []byte("a"), ForUpdate: true}}}))

	outcome := &api.Outcome{State: committed, Timestamp: timestamp, Participants: []uint64{1, 2}}
	f.submit(&api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: holder.header.Id, Outcome: outcome}}})
	f.requireResult(writer, "1")
	read := f.requireWaiting(f.submit(newRead("a", 0, 0)))
	f.RunPending()
	f.requireResult(read, "1")
}

func TestWaiterThatArrivesAfterOutcomeExpeditesIt(t *testing.T) {
	f := newFixture(t)
	holder := f.begin()
	outcome := &api.Outcome{State: committed, Timestamp: holder.prepare(newPut("a", "1")), Participants: []uint64{1, 2}}
	f.submit(&api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: holder.header.Id, Outcome: outcome}}})
	if f.ExpediteCount != 0 {
		t.Errorf("an outcome without waiters was expedited %d times, expected 0", f.ExpediteCount)
	}

	f.requireResult(f.begin().execute(&api.Statement{Keys: []*api.KeyRead{{Key: []byte("a"), ForUpdate: true}}}), "1")
	if f.ExpediteCount == 0 {
		t.Error("the outcome was not expedited for the next writer")
	}
}
