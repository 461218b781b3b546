package txnclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestOnlyRenewalOfParentNamesSpanBeforeSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole, last := platformtest.NewRoute(1, 1, "", "t"), platformtest.NewRoute(3, 1, "t", "")
		script := platformtest.NewScript(t, whole, last)
		renewer := connectRenewer(t, distantPlatform{script, time.Millisecond})
		routes := []*api.Route{platformtest.NewRoute(1, 2, "", "m"), platformtest.NewRoute(2, 2, "m", "t"), last}
		script.SetRoutes(routes...)
		spanEnds := map[uint64]string{}
		script.SetFallback(func(_ string, request *api.Request) *api.Response {
			if keepAlive := request.GetKeepAlive(); keepAlive != nil {
				spanEnds[request.PartitionId] = string(keepAlive.Span.GetEnd())
			}
			return &api.Response{Route: routes[request.PartitionId-1]}
		})
		renewer.RegisterTransaction(api.TransactionID{1}, whole.Partition, time.Hour)
		time.Sleep(api.IdleTimeout / 2)
		synctest.Wait()
		require.Equal(t, map[uint64]string{1: "t", 2: ""}, spanEnds)
	})
}
