package txn

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestWritersPreparedBeyondAbandonedDelayDoNotStarveRead(t *testing.T) {
	const maxWriterCount = 3
	f := newFixture(t)
	previous := f.begin()
	timestamp := previous.prepare(newPut("a", "1"))
	read := f.send(newLockFreeScan())
	for index := 0; !read.IsAnswered && index < maxWriterCount; index++ {
		for range service.AbandonedDelay/service.RetryInterval + 2 {
			f.advanceTime(service.RetryInterval)
			f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{}})
		}
		next := f.begin()
		vote := next.sendCommit([]uint64{1, 2}, []*api.Mutation{newPut(fmt.Sprint("b", index), "1")})
		previous.finishCommitted(timestamp)
		previous, timestamp = next, f.requireState(vote, prepared).Timestamp
	}
	if read.Response.GetResult() == nil {
		t.Errorf("response is {%v} after %d writers, expected a result", read.Response, maxWriterCount)
	}
}
