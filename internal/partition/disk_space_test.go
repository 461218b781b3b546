package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/storage"
)

type fullDiskRuntime struct{ env.Runtime }

func (fullDiskRuntime) GetDiskState() api.DiskState { return api.DiskState_DISK_STATE_FULL }

func TestFullDiskIsBackloggedWhileCheckpointIsBehind(t *testing.T) {
	// A testNode's log advances by 1 for each record.
	const checkpointRecordCount = 10
	node := newNodeWithVoters(1)
	replicaStore := node.start(t)
	replicaStore.Settings.CheckpointBytes = checkpointRecordCount
	r := replicaStore.workers[0].replicasByID[1]
	node.loop.Post(func() {
		r.election.StartCampaign(r.worker.view)
		r.markDirty()
	})
	node.runUntilIdle()
	r.worker.runtime, r.worker.view = fullDiskRuntime{node}, liveness.View{1: {IsReachable: true}}

	for node.GetPosition() < 2*checkpointRecordCount {
		require.False(t, r.leader.GetDiskShortage().IsBacklogged, "position %d", node.GetPosition())
		node.loop.Post(func() { r.leader.Propose(newChunkCommand(1), func(storage.Effects) {}) })
		node.runUntilIdle()
	}
	require.True(t, r.leader.GetDiskShortage().IsBacklogged, "the checkpoint's flush has not run")

	for _, job := range node.jobs {
		job()
	}
	require.False(t, r.leader.GetDiskShortage().IsBacklogged, "the checkpoint has ended")
}
