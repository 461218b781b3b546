package admin

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// directListTimeout bounds the first pass of ListTransactions.
const directListTimeout = 500 * time.Millisecond

// ListTransactions returns up to limit of the oldest transactions of each partition
// that has a leader, ordered by age. A transaction appears once per participant.
func (a *Admin) ListTransactions(ctx context.Context, limit uint32) ([]*api.TransactionInfo, error) {
	request := &api.Request{Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{Limit: limit}}}
	spans, err := a.router.LookupRange(ctx, nil, nil, 0)
	if err != nil {
		return nil, err
	}
	var transactions []*api.TransactionInfo
	isListed := map[uint64]bool{}
	addTransactions := func(call *router.Call) error {
		if id := call.Request.PartitionId; call.Err == nil && !isListed[id] {
			isListed[id], transactions = true, append(transactions, call.Response.GetTransactions()...)
		}
		return call.Err
	}
	// The first pass precedes the survey, whose wait for a silent node would outlast a short blocker.
	directCtx, cancel := a.platform.WithTimeout(ctx, directListTimeout)
	defer cancel()
	if a.router.VisitSpans(directCtx, spans, nil, nil, request, 0, addTransactions) != nil {
		if err := a.VisitLeaders(ctx, request, addTransactions); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(transactions, func(a, b *api.TransactionInfo) int {
		return cmp.Or(bytes.Compare(a.Id, b.Id), cmp.Compare(a.PartitionId, b.PartitionId))
	})
	return transactions, nil
}
