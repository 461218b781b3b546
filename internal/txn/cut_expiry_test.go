package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// A client of format version 2 reads at the highest response to its pins.
func TestSnapshotReadAboveItsCutsIsExpired(t *testing.T) {
	f := newFixture(t)
	f.requireState(f.begin().commit(newPut("a", "1")), committed)
	timestamp := f.send(newPin(1)).response.Timestamp
	for _, cutTimestamp := range []int64{timestamp + 1, timestamp + 2} {
		f.applyCommand(&logpb.Command{Body: &logpb.Command_Cut{Cut: &api.CutRecord{SnapshotId: 1, Timestamp: cutTimestamp}}})
	}
	f.requireResult(f.send(newRead("a", 1, timestamp+2)), "1")
	f.requireError(f.send(newRead("a", 1, timestamp+3)), api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)
}
