package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func newLockFreeScan() *api.Request {
	return &api.Request{Body: &api.Request_Read{Read: &api.Read{Range: &api.RangeRead{Start: []byte("a"), End: []byte("z")}}}}
}

func TestWaitingReadStopsDelayingWriters(t *testing.T) {
	for key, request := range map[string]*api.Request{"a": newRead("a", 0, 0), "b": newLockFreeScan()} {
		f := newFixture(t)
		slow := f.begin()
		timestamp := slow.prepare(newAdd("a", 1))
		read := f.requireWaiting(f.send(request))
		f.Now += time.Millisecond
		queued := f.requireWaiting(f.begin().commit(newAdd(key, 1)))
		f.advanceTime(service.RetryInterval)
		f.requireState(queued, committed)
		// A read that finds the slow transaction on arrival delays nothing.
		f.requireWaiting(f.send(request))
		f.Now += time.Millisecond
		f.requireState(f.begin().commit(newAdd(key, 1)), committed)
		f.requireWaiting(read)
		if slow.finishCommitted(timestamp); read.Response.GetResult() == nil || f.manager.reader.waitingReads.Len() != 0 {
			t.Errorf("response is {%v} with %d waiting reads, expected a result and none", read.Response, f.manager.reader.waitingReads.Len())
		}
	}
}

func TestOverlappingSlowWritersDoNotStarveRead(t *testing.T) {
	const maxWriterCount = 10
	f := newFixture(t)
	previous := f.begin()
	timestamp := previous.prepare(newPut("a", "1"))
	read := f.send(newLockFreeScan())
	for index := 0; !read.IsAnswered && index < maxWriterCount; index++ {
		f.advanceTime(2 * service.RetryInterval)
		next := f.begin()
		vote := next.sendCommit([]uint64{1, 2}, []*api.Mutation{newPut(fmt.Sprint("b", index), "1")})
		previous.finishCommitted(timestamp)
		previous, timestamp = next, f.requireState(vote, prepared).Timestamp
	}
	if read.Response.GetResult() == nil {
		t.Errorf("response is {%v} after %d writers, expected a result", read.Response, maxWriterCount)
	}
}

func TestWaitingReadForcesNoOutcome(t *testing.T) {
	f := newFixture(t)
	payment := f.begin()
	payment.header.Priority += int64(time.Second)
	payment.prepare(newPut("a", "1"))
	f.requireWaiting(f.send(newRead("a", 0, 0)))
	f.advanceTime(service.AbandonedDelay / 2)
	for _, call := range f.PeerCalls {
		if call.Request.GetStatus().GetSettle() {
			t.Fatalf("the leader sent {%v}, expected no settling query", call.Request)
		}
	}
}

func TestWaitingReadEndsAtItsDeadline(t *testing.T) {
	f := newFixture(t)
	f.begin().prepare(newPut("a", "1"))
	request := newLockFreeScan()
	request.TimeoutMs = 500
	f.requireWaiting(f.send(request))
	if f.advanceTime(time.Second); f.manager.reader.waitingReads.Len() != 0 {
		t.Errorf("%d reads are waiting, expected 0", f.manager.reader.waitingReads.Len())
	}
}

func TestOutageRefusesReadsThatAlreadyWait(t *testing.T) {
	for _, request := range []*api.Request{newLockFreeScan(), newPin(1)} {
		f := newFixture(t)
		f.begin().prepare(newPut("a", "1"))
		read := f.requireWaiting(f.send(request))
		if f.advanceTime(service.AbandonedDelay + 2*resolver.OutageDelay); !read.Response.GetError().GetParticipantUnavailable() || f.manager.reader.waitingReads.Len() != 0 {
			t.Errorf("response is {%v} with %d waiting reads, expected a refusal and none", read.Response, f.manager.reader.waitingReads.Len())
		}
	}
}
