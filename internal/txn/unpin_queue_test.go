package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestWaitingUnpinsOfPartitionShareOneRound(t *testing.T) {
	const snapshotCount = 10 * unpinBatchCount
	f := newFixture(t)
	for snapshotID := uint64(1); snapshotID <= snapshotCount; snapshotID++ {
		f.send(newPin(snapshotID))
	}
	for snapshotID := uint64(1); snapshotID <= snapshotCount; snapshotID++ {
		f.submit(&api.Request{Body: &api.Request_Unpin{Unpin: &api.Unpin{SnapshotId: snapshotID}}})
	}
	for range 2 {
		round := f.pending
		f.pending = nil
		for _, apply := range round {
			apply()
		}
		f.resources.Loop.RunTurn()
	}
	if pinCount := len(f.partition.State.Pins); pinCount != 0 {
		t.Errorf("%d pins remain after two rounds, expected 0", pinCount)
	}
}
