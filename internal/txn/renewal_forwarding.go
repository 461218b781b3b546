package txn

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// ForwardRenewal renews the transactions that splits have copied to other partitions of keepAlive.Span.
// A client on a slow link needs more than api.IdleTimeout to find those partitions.
//
// Invariant: a forwarded renewal has no span, so it is not forwarded again.
func (m *Manager) ForwardRenewal(keepAlive *api.KeepAlive) {
	end := m.partition.State.Partition.End
	if keepAlive.GetSpan() == nil || len(end) == 0 || !api.IsBeforeEnd(end, keepAlive.Span.End) {
		return
	}
	var inheritedIDs [][]byte
	for _, id := range keepAlive.TransactionIds {
		if len(id) != api.TransactionIDBytes {
			continue
		}
		if c := m.transactionsByID[api.TransactionID(id)]; c != nil && c.isInherited {
			inheritedIDs = append(inheritedIDs, id)
		}
	}
	if len(inheritedIDs) == 0 {
		return
	}
	slices.SortFunc(inheritedIDs, bytes.Compare)
	body := &api.Request_KeepAlive{KeepAlive: &api.KeepAlive{TransactionIds: slices.CompactFunc(inheritedIDs, bytes.Equal)}}
	for _, route := range m.cluster.ListRoutes(end, keepAlive.Span.End) {
		m.peers.CallPartition(route.Partition.Id, &api.Request{Body: body}, nil)
	}
}
