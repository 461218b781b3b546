package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

var undecidedResponse = &api.Response{Outcome: &api.Outcome{}}

// startStarvedRead sends request, which then stops yielding because holder succeeds a slow transaction.
func (f *fixture) startStarvedRead(request *api.Request) (read *servicetest.Call, holder *testTransaction, timestamp int64) {
	first := f.begin()
	firstTimestamp := first.prepare(newAdd("a", 1))
	read = f.send(request)
	f.advanceTime(time.Second)
	holder = f.begin()
	timestamp = holder.prepare(newAdd("a", 10))
	first.finishCommitted(firstTimestamp)
	f.PeerCalls = nil
	f.advanceTime(2 * service.RetryInterval)
	return f.requireWaiting(read), holder, timestamp
}

func TestStarvedReadPassesUndecidedHolder(t *testing.T) {
	for _, request := range []*api.Request{newRead("a", 0, 0), newLockFreeScan()} {
		f := newFixture(t)
		read, holder, timestamp := f.startStarvedRead(request)
		queued := f.requireWaiting(f.begin().commit(newAdd("a", 100)))
		f.AnswerPeerCalls(undecidedResponse)
		f.advanceTime(woundDelay)
		if rows := read.Response.GetResult().GetRows(); len(rows) == 0 {
			f.requireResult(read, "1")
		} else if string(rows[0].Value) != "1" {
			t.Errorf("rows are %v, expected the value 1", rows)
		}
		f.requireState(queued, committed)
		if holder.finishCommitted(timestamp); f.manager.reader.waitingReads.Len() != 0 || f.manager.ownBytes != 0 {
			t.Errorf("%d reads are waiting with %d bytes, expected none", f.manager.reader.waitingReads.Len(), f.manager.ownBytes)
		}
	}
}

func TestStarvedReadIncludesCommittedHolder(t *testing.T) {
	f := newFixture(t)
	read, _, timestamp := f.startStarvedRead(newRead("a", 0, 0))
	f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: prepared, Timestamp: timestamp, Participants: []uint64{1, 2}}})
	f.advanceTime(woundDelay)
	if f.requireResult(read, "11"); f.manager.ownBytes != 0 {
		t.Errorf("ownBytes is %d, expected 0", f.manager.ownBytes)
	}
}

// The holder may have committed since that round, and before the read.
func TestStarvedReadIgnoresEarlierRound(t *testing.T) {
	f := newFixture(t)
	first, holder := f.begin(), f.begin()
	timestamp := first.prepare(newAdd("a", 1))
	read := f.send(newRead("a", 0, 0))
	f.advanceTime(time.Second)
	holder.prepare(newAdd("a", 10))
	f.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: holder.header.Id}}})
	earlierCalls := f.PeerCalls
	first.finishCommitted(timestamp)
	f.advanceTime(2 * service.RetryInterval)
	f.PeerCalls = earlierCalls
	f.AnswerPeerCalls(undecidedResponse)
	f.advanceTime(service.RetryInterval)
	f.requireWaiting(read)
}
