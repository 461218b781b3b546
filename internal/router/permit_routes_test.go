package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestPermitOfPreviousLeaderDoesNotAdmitCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		second := platformtest.NewRoute(2, 1, "m", "")
		second.LeaderId = 2
		r, script := connectScript(t, platformtest.NewRoute(1, 1, "", "m"), second)
		for nodeID := range uint64(3) {
			// The first report tells the loop count, and the second that the loop is full.
			for range 2 {
				r.permits.ObserveCompletion(r.cache.findPartition(1), 1, nodeID+1, api.Permit_PERMIT_ASSUMED, &api.Response{LoopCount: 1}, 0)
			}
		}
		grant := &api.Response{LoopCount: 1, GrantedPermitCount: 1}
		script.Expect(
			step{Request: "n1 p1 acquire_permits", Response: grant},
			step{Request: "n2 p2 acquire_permits", Response: grant, Delay: 20 * time.Millisecond},
			step{Request: "n3 p1 acquire_permits", Response: grant},
		)
		time.AfterFunc(10*time.Millisecond, func() {
			r.cache.observeResponse(&api.Response{Routes: &api.Routes{Leaders: []*api.LeaderHint{{PartitionId: 1, LeaderId: 3, Term: 2}}}})
		})
		for set := r.NewPermits(0); set.StartPass(); {
			for _, partitionID := range []uint64{1, 2} {
				_, err := set.Acquire(script.GetContext(), partitionID)
				require.NoError(t, err)
			}
		}
		r.Close()
		time.Sleep(time.Minute)
	})
}
