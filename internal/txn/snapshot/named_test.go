package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func (f *fixture) syncSnapshots(version int64, snapshots ...*api.NamedSnapshot) (pins []*api.NamedSnapshot) {
	catalog := &api.SnapshotCatalog{Version: version, Snapshots: snapshots}
	return f.sendRequest(&api.Request{Body: &api.Request_SyncSnapshots{SyncSnapshots: catalog}}).SnapshotCatalog.Snapshots
}

func TestEarlyNamedReadDoesNotExcludeLaterCommits(t *testing.T) {
	// A client may advance a clock by this much.
	const delay = time.Second / 2
	f := newFixture(t)
	timestamp := f.GetWallTime() + int64(delay)
	require.Len(t, f.syncSnapshots(1, &api.NamedSnapshot{Id: 1, Timestamp: timestamp}), 1)
	f.requireError(newRead(timestamp), api.ErrorCode_ERROR_CODE_OVERLOADED)
	f.commitValue("1")
	require.Zero(t, f.Partition.State.UndoSequence)

	f.Now += delay
	require.Equal(t, "1", getValue(f.sendRequest(newRead(timestamp))))
	f.commitValue("2")
	f.sendRequest(newUnpin(1))
	require.Equal(t, "1", getValue(f.sendRequest(newRead(timestamp))))
	f.requireError(newRead(timestamp-1), api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)

	require.Empty(t, f.syncSnapshots(2))
	require.False(t, f.Partition.History.KeepsUndoRecords())
	require.NotEmpty(t, f.Partition.State.UndoCursor)
}

func TestRestoreEndsNamedSnapshotPermanently(t *testing.T) {
	f := newFixture(t)
	snapshot := &api.NamedSnapshot{Id: 1, Timestamp: f.GetWallTime() + int64(time.Hour)}
	require.Len(t, f.syncSnapshots(1, snapshot), 1)
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_RestoreRows{RestoreRows: &logpb.TransactionRecord{}}})
	require.Empty(t, f.syncSnapshots(2, &api.NamedSnapshot{Id: 1, Timestamp: snapshot.Timestamp, IsActive: true}))
}
