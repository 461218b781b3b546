package admin

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestUnansweredMetadataCommitIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := platformtest.NewScript(t, platformtest.NewRoute(1, 1, "", ""), platformtest.NewRoute(api.MetadataPartitionID, 1, "", ""))
		var isReleased atomic.Bool
		script.SetFallback(func(_ string, request *api.Request) *api.Response {
			switch {
			case request.GetRead() != nil:
				return &api.Response{Result: &api.ReadResult{Values: []*api.Value{{}}}}
			case len(request.GetRelease().GetFencedIds()) == 1:
				isReleased.Store(true)
				return &api.Response{}
			}
			return nil
		})
		cluster, err := Connect(script.GetContext(), client.Config{Endpoints: platformtest.Endpoints})
		require.NoError(t, err)
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, cluster.ReservePartitionIDs(ctx, 5), context.DeadlineExceeded)
		time.Sleep(metadataTimeout)
		require.True(t, isReleased.Load(), "no Release followed the unanswered commit")
	})
}
