package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestWriterWithSlowClockDoesNotPassWaitingRead(t *testing.T) {
	f := newFixture(t)
	holder := f.begin()
	timestamp := holder.prepare(newAdd("a", 1))
	read := f.requireWaiting(f.send(newRead("a", 0, 0)))
	writer := f.begin()
	writer.header.Priority -= int64(time.Minute)
	vote := f.requireWaiting(writer.sendCommit([]uint64{1, 2}, []*api.Mutation{newAdd("a", 1)}))
	holder.finishCommitted(timestamp)
	f.requireResult(read, "1")
	f.requireState(vote, prepared)
}
