package permits

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
	"github.com/handoffdb/handoffdb/internal/router/watchers"
)

type step = platformtest.Step

// testRoutes gives all partitions one entry.
type testRoutes struct {
	background context.Context
	leaderID   atomic.Uint64
	watchers   watchers.List
	watchedIDs sync.Map
	loopCache  LoopCache
}

func (r *testRoutes) FindPartition(uint64) Partition            { return r }
func (r *testRoutes) GetAddress(nodeID uint64) string           { return fmt.Sprintf("n%d:1", nodeID) }
func (r *testRoutes) WatchLeader(id uint64, _ bool)             { r.watchedIDs.Store(id, nil) }
func (r *testRoutes) CheckUsable(context.Context) error         { return r.background.Err() }
func (r *testRoutes) GetDeadline(context.Context) time.Duration { return 0 }
func (r *testRoutes) GetBackoff(int) time.Duration              { return time.Millisecond }
func (r *testRoutes) GetLeaderID() uint64                       { return r.leaderID.Load() }
func (r *testRoutes) GetRangeGeneration() uint64                { return 1 }
func (r *testRoutes) IsUnavailable() bool                       { return false }
func (r *testRoutes) GetWatchers() *watchers.List               { return &r.watchers }
func (r *testRoutes) GetLoopCache() *LoopCache                  { return &r.loopCache }

func moveLeader(table *Table, leaderID uint64) {
	routes := table.routes.(*testRoutes)
	routes.leaderID.Store(leaderID)
	routes.watchers.WakeAll()
}

// runWithTable runs body with a new table, and with node 1 as the leader.
func runWithTable(t *testing.T, body func(*testing.T, *Table, *platformtest.Script)) {
	synctest.Test(t, func(t *testing.T) {
		script := platformtest.NewScript(t)
		// The monotonic time 0 stands for none, and has passed once a client is connected.
		time.Sleep(time.Microsecond)
		background, stopBackground := context.WithCancel(t.Context())
		table := NewTable(background, script, script, &testRoutes{background: background})
		moveLeader(table, 1)
		body(t, table, script)
		stopBackground()
		time.Sleep(time.Minute)
	})
}

// runWithFullLoops is runWithTable, with one loop without a free permit on each node.
func runWithFullLoops(t *testing.T, body func(*testing.T, *Table, *platformtest.Script)) {
	runWithTable(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		for nodeID := range uint64(3) {
			// The first report tells the loop count.
			for range 2 {
				getTestLoop(table, nodeID+1).observeWindow(&api.Response{LoopCount: 1})
			}
		}
		body(t, table, script)
	})
}

func getTestLoop(table *Table, nodeID uint64) *remoteLoop {
	return table.getLoop(table.routes.FindPartition(1), 1, nodeID)
}
