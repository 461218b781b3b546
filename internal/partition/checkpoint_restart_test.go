package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/disk/wal"
)

func TestRestartKeepsTheProgressTowardACheckpoint(t *testing.T) {
	const syncCount, paddedSyncBytes = 20, 4 << 10
	directory := t.TempDir()
	log, err := wal.Open(directory, wal.Options{})
	require.NoError(t, err)
	for range syncCount {
		synced := make(chan struct{})
		log.Append(nil, func() { close(synced) })
		<-synced
	}
	require.NoError(t, log.Close())

	log, err = wal.Open(directory, wal.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	config := (&testNode{engine: engine.NewMemory()}).start(t).Config
	config.Log = log
	for checkpointBytes, isDue := range map[uint64]bool{syncCount * paddedSyncBytes: true, 2 * syncCount * paddedSyncBytes: false} {
		config.Settings.CheckpointBytes = checkpointBytes
		replicaStore, err := NewReplicaStore(config)
		require.NoError(t, err)
		replicaStore.checkpointIfDue()
		require.Equal(t, isDue, replicaStore.isCheckpointing.Load(), "CheckpointBytes is %d", checkpointBytes)
	}
}
