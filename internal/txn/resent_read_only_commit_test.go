package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestResentReadOnlyCommitSucceedsAcrossSwitches(t *testing.T) {
	f := newFixture(t)
	reader := f.begin()
	reader.readKey("a")
	reader.commitReadOnly()
	f.requireState(f.begin().commit(newPut("a", "1")), committed)
	resent := &api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: reader.header, ReadOnly: true}}}
	for range 3 {
		f.switchLeader()
		f.advanceTime(service.SweepInterval)
		f.requireState(f.send(resent), committed)
	}
	f.advanceTime(api.IdleTimeout)
	f.requireError(f.send(resent), api.ErrorCode_ERROR_CODE_CONTEXT_LOST)
}
