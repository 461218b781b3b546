package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func TestUndoTrimDoesNotWaitForAllIntentResolutions(t *testing.T) {
	const ownerCount = 8
	f := newFixture(t)
	f.send(newPin(1))
	f.requireState(f.begin().commit(newPut("a", "1")), committed)
	for index := range ownerCount {
		f.addUnresolvedOwner(newPut(formatRowKey(index), "1"))
	}
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Unpin{Unpin: &api.Unpin{SnapshotId: 1}}})
	for f.manager.Tick(); len(f.Partition.State.UndoCursor) > 0; f.Pending = f.Pending[1:] {
		f.Pending[0]()
	}
	if !f.Partition.Intents.HasUnresolved() {
		t.Errorf("the trim ended after all %d promotions, expected it to alternate with them", ownerCount)
	}
}
