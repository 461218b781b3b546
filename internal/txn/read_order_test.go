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
