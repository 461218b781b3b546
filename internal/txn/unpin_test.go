package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestRepeatedUnpinNeedsLeadershipAndCurrentRange(t *testing.T) {
	f := newFixture(t)
	unpin := &api.Request{Body: &api.Request_Unpin{Unpin: &api.Unpin{SnapshotId: 1}}}
	f.requireWaiting(f.submit(unpin))
	f.send(newPin(1))
	f.applyCommand(&api.Command{Body: &api.Command_Split{Split: &api.Split{Key: []byte("m"), ChildId: 2}}})
	f.requireError(f.send(unpin), api.ErrorCode_ERROR_CODE_RANGE_CHANGED)
}
