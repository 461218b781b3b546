package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// splitFixture knows two partitions after its own, which ends at "m".
type splitFixture struct{ *fixture }

func (splitFixture) ListRoutes(start, end []byte) (routes []*api.Route) {
	for _, partition := range []*api.Descriptor{{Id: 2, Start: []byte("m"), End: []byte("t")}, {Id: 3, Start: []byte("t")}} {
		if partition.Overlaps(start, end) {
			routes = append(routes, &api.Route{Partition: partition})
		}
	}
	return routes
}

func TestParentForwardsRenewalToChildrenInSpan(t *testing.T) {
	f := newFixture(t)
	inherited := f.begin()
	inherited.putRow("p", "1")
	f.switchLeader()
	f.replica.Replica, f.Partition.State.Partition.End = splitFixture{f}, []byte("m")
	later := f.begin()
	later.putRow("a", "1")
	sendRenewal := func(span *api.RangeRead, ids ...[]byte) []servicetest.PeerCall {
		f.PeerCalls = nil
		f.manager.ForwardRenewal(&api.KeepAlive{TransactionIds: ids, Span: span})
		return f.PeerCalls
	}
	id := inherited.header.Id

	calls := sendRenewal(&api.RangeRead{}, id, id, later.header.Id, f.begin().header.Id, []byte("short"))
	require.Len(t, calls, 2)
	for _, call := range calls {
		require.Equal(t, [][]byte{id}, call.Request.GetKeepAlive().TransactionIds)
		require.Nil(t, call.Request.GetKeepAlive().Span, "a child must not forward the renewal again")
	}
	require.Len(t, sendRenewal(&api.RangeRead{End: []byte("t")}, id), 1)
	require.Empty(t, sendRenewal(&api.RangeRead{End: []byte("m")}, id))
	require.Empty(t, sendRenewal(nil, id))
	require.Empty(t, sendRenewal(&api.RangeRead{}, later.header.Id))
}
