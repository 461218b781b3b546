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

// startLeaderOnFullDisk returns the only replica of node, whose disk has no free space.
func startLeaderOnFullDisk(t *testing.T, node *testNode) *replica {
	replicaStore := node.start(t)
	r := replicaStore.workers[0].replicasByID[1]
	node.loop.Post(func() {
		r.election.StartCampaign(r.worker.view)
		r.markDirty()
	})
	node.runUntilIdle()
	replicaStore.Runtime, r.worker.runtime, r.worker.view = fullDiskRuntime{node}, fullDiskRuntime{node}, liveness.View{1: {IsReachable: true}}
	return r
}

// paddedLog adds paddingBytes to the position of a log.
type paddedLog struct {
	env.Log
	paddingBytes uint64
}

func (l *paddedLog) GetPosition() uint64 { return l.Log.GetPosition() + l.paddingBytes }

func TestLogOfFullDiskFollowsFreeSpace(t *testing.T) {
	node := newNodeWithVoters(1)
	r := startLeaderOnFullDisk(t, node)
	replicaStore, log := r.worker.replicaStore, &paddedLog{Log: node}
	replicaStore.Log = log
	runJobs := func() {
		for node.runUntilIdle(); len(node.jobs) > 0; node.jobs = node.jobs[1:] {
			node.jobs[0]()
		}
	}
	runJobs()

	log.paddingBytes = 1 << 20
	node.loop.Post(func() { r.leader.Propose(newChunkCommand(1), func(storage.Effects) {}) })
	node.runUntilIdle()
	require.True(t, replicaStore.isCheckpointing.Load(), "no checkpoint has begun after 1 MiB")
	require.False(t, r.leader.GetDiskShortage().IsBacklogged)
	log.paddingBytes += 2 << 20
	require.True(t, r.leader.GetDiskShortage().IsBacklogged, "deletes do not wait after 3 MiB")

	// The records from during the flush need another checkpoint, although none follows them.
	for _, isDue := range []bool{true, false} {
		runJobs()
		replicaStore.CheckpointIfDiskFull()
		require.Equal(t, isDue, replicaStore.isCheckpointing.Load())
	}
}
