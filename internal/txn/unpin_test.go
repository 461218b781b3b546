package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func TestRepeatedUnpinNeedsLeadershipAndCurrentRange(t *testing.T) {
	f := newFixture(t)
	unpin := &api.Request{Body: &api.Request_Unpin{Unpin: &api.Unpin{SnapshotId: 1}}}
	f.requireWaiting(f.submit(unpin))
	f.send(newPin(1))
	f.applyCommand(&logpb.Command{Body: &logpb.Command_Split{Split: &api.Split{Key: []byte("m"), ChildId: 2}}})
	f.requireError(f.send(unpin), api.ErrorCode_ERROR_CODE_RANGE_CHANGED)
}
