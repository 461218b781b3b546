package txnclient

import (
	"context"
	"crypto/tls"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
	"github.com/handoffdb/handoffdb/internal/router"
)

// distantPlatform delivers each response of a script no earlier than roundTrip after its request.
type distantPlatform struct {
	*platformtest.Script
	roundTrip time.Duration
}

func (p distantPlatform) NewNetwork(*tls.Config) platform.Network { return p }

func (p distantPlatform) NewMailbox() platform.Mailbox {
	return &distantMailbox{p, make(chan platform.Delivery, 1024), make(chan struct{}, 1)}
}

type distantMailbox struct {
	distantPlatform
	deliveries chan platform.Delivery
	wake       chan struct{}
}

func (m *distantMailbox) Send(address string, tag uint64, request *api.Request) {
	direct := m.Script.NewMailbox()
	direct.Send(address, tag, request)
	time.AfterFunc(m.roundTrip, func() {
		if delivery, ok := direct.Receive(context.Background(), 0); ok {
			m.deliveries <- delivery
		}
	})
}

func (m *distantMailbox) Receive(ctx context.Context, timeout time.Duration) (delivery platform.Delivery, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case delivery, ok = <-m.deliveries:
	case <-m.wake:
	case <-ctx.Done():
	}
	return delivery, ok
}

func (m *distantMailbox) Wake() {
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

func connectRenewer(t *testing.T, distant distantPlatform) *Renewer {
	routes, err := router.Connect(platform.NewContext(t.Context(), distant), platformtest.Endpoints, nil, "")
	require.NoError(t, err)
	t.Cleanup(routes.Close)
	return NewRenewer(Cluster{distant, routes, t.Context()})
}

// requireRenewalOfAllParts splits the partition of an open transaction into partCount parts,
// each of which must get a renewal before the transaction expires.
func requireRenewalOfAllParts(t *testing.T, roundTrip time.Duration, partCount uint64) {
	synctest.Test(t, func(t *testing.T) {
		whole := platformtest.NewRoute(1, 1, "", "")
		script := platformtest.NewScript(t, whole)
		renewer := connectRenewer(t, distantPlatform{script, roundTrip})
		var parts []*api.Route
		for index := range partCount {
			parts = append(parts, platformtest.NewRoute(index+1, partCount, fmt.Sprintf("%02d", index), fmt.Sprintf("%02d", index+1)))
		}
		parts[0].Partition.Start, parts[partCount-1].Partition.End = nil, nil
		script.SetRoutes(parts...)
		renewedIDs := map[uint64]bool{}
		script.SetFallback(func(_ string, request *api.Request) *api.Response {
			if request.GetKeepAlive() != nil {
				renewedIDs[request.PartitionId] = true
			}
			return &api.Response{Route: parts[request.PartitionId-1]}
		})
		renewer.RegisterTransaction(api.TransactionID{1}, whole.Partition, time.Hour)
		time.Sleep(api.IdleTimeout - roundTrip)
		synctest.Wait()
		require.Len(t, renewedIDs, int(partCount))
	})
}

func TestDistantClientRenewsChildOfSplit(t *testing.T) {
	requireRenewalOfAllParts(t, 220*time.Millisecond, 2)
}

func TestDistantClientRenewsManyChildren(t *testing.T) {
	requireRenewalOfAllParts(t, 150*time.Millisecond, 20)
}

func TestRenewalDoesNotWaitForQueuedLocate(t *testing.T) {
	requireRenewalOfAllParts(t, 3*time.Second, 1)
}
