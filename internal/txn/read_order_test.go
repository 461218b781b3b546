package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// beginWithSlowClock starts a transaction whose client's clock is a minute behind that of the leader.
func (f *fixture) beginWithSlowClock() *testTransaction {
	txn := f.begin()
	txn.header.Priority -= int64(time.Minute)
	return txn
}

func TestWriterWithSlowClockDoesNotPassWaitingRead(t *testing.T) {
	f := newFixture(t)
	holder := f.beginWithSlowClock()
	timestamp := holder.prepare(newAdd("a", 1))
	read := f.requireWaiting(f.send(newRead("a", 0, 0)))
	vote := f.requireWaiting(f.beginWithSlowClock().sendCommit([]uint64{1, 2}, []*api.Mutation{newAdd("a", 1)}))
	holder.finishCommitted(timestamp)
	f.requireResult(read, "1")
	f.requireState(vote, prepared)
}

func TestWritersWithSlowClockDoNotStarveReadBehindOtherHolder(t *testing.T) {
	f := newFixture(t)
	holder := f.begin()
	timestamp := holder.prepare(newAdd("a", 1))
	f.advanceTime(time.Millisecond)
	read := f.requireWaiting(f.send(newRead("a", 0, 0)))
	first := f.beginWithSlowClock()
	firstTimestamp := first.prepare(newAdd("a", 1))
	holder.finishCommitted(timestamp)
	f.advanceTime(woundDelay)
	vote := f.requireWaiting(f.beginWithSlowClock().sendCommit([]uint64{1, 2}, []*api.Mutation{newAdd("a", 1)}))
	first.finishCommitted(firstTimestamp)
	f.requireResult(read, "2")
	f.requireState(vote, prepared)
}

// The holder may be waiting for the writer on another partition.
func TestWriterOlderThanHolderPassesWaitingRead(t *testing.T) {
	f := newFixture(t)
	writer, holder := f.begin(), f.begin()
	holder.prepare(newAdd("a", 1))
	f.advanceTime(time.Millisecond)
	f.requireWaiting(f.send(newRead("a", 0, 0)))
	f.requireState(writer.sendCommit([]uint64{1, 2}, []*api.Mutation{newAdd("a", 1)}), prepared)
}

func TestOlderWriterWoundsHolderThatReadWaitsFor(t *testing.T) {
	f := newFixture(t)
	writer, holder := f.begin(), f.begin()
	holder.prepare(newPut("a", "1"))
	f.advanceTime(time.Millisecond)
	f.requireWaiting(f.send(newRead("a", 0, 0)))
	f.requireWaiting(writer.sendCommit([]uint64{1, 2}, []*api.Mutation{newPut("a", "2")}))
	f.advanceTime(woundDelay)
	for _, call := range f.PeerCalls {
		if call.Request.GetStatus().GetConflict() {
			return
		}
	}
	t.Fatalf("none of %d peer calls wounds the holder after %v", len(f.PeerCalls), woundDelay)
}

func TestWriterOlderThanHolderPassesWaitingReadIfTheirClockIsAhead(t *testing.T) {
	const clockOffset = 200 * time.Millisecond
	for _, request := range []*api.Request{newRead("a", 0, 0), newLockFreeScan()} {
		f := newFixture(t)
		older, holder, younger := f.begin(), f.begin(), f.begin()
		for index, txn := range []*testTransaction{older, holder, younger} {
			txn.header.Priority += int64(clockOffset + time.Duration(index)*time.Millisecond)
		}
		holder.prepare(newAdd("a", 1))
		f.requireWaiting(f.send(request))
		f.requireState(older.sendCommit([]uint64{1, 2}, []*api.Mutation{newAdd("a", 1)}), prepared)
		f.requireWaiting(younger.sendCommit([]uint64{1, 2}, []*api.Mutation{newAdd("a", 1)}))
	}
}
