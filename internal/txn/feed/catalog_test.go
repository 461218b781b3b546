package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestPendingCatalogsAreBounded(t *testing.T) {
	for name, request := range map[string]*api.Request{
		"update": {Body: &api.Request_UpdateFeed{UpdateFeed: &api.UpdateFeed{Step: &api.UpdateFeed_RemoveId{RemoveId: 1}}}},
		"sync":   {RangeGeneration: 1, Body: &api.Request_SyncFeeds{SyncFeeds: &api.SyncFeeds{Catalog: &api.FeedCatalog{}}}},
		"check":  {RangeGeneration: 1, Body: &api.Request_CheckForks{CheckForks: &api.CheckForks{}}},
	} {
		t.Run(name, func(t *testing.T) {
			replica := servicetest.NewReplica(t)
			s := NewService(replica.NewLeadership(), Dependencies{
				Cluster: replica, Registry: &Registry{}, LimitTimestamp: func(timestamp int64) int64 { return timestamp },
			})
			for range 2 {
				var last *servicetest.Call
				for range 100 {
					last = &servicetest.Call{Request: request}
					s.HandleCall(last)
				}
				require.Len(t, replica.Pending, maxPendingCatalogCount)
				require.Equal(t, api.ErrorCode_ERROR_CODE_OVERLOADED, last.Response.GetError().GetCode())
				replica.RunPending()
			}
		})
	}
}
