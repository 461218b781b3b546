package router

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
)

// CallByKey executes the request that newRequest builds on the partition of key. After
// a split, or the loss of one, it calls newRequest again, with the new span. A read outside
// a snapshot, or of batch work, first waits for a permit.
func (r *Router) CallByKey(ctx context.Context, key []byte, newRequest func(span *api.Descriptor) *api.Request) (*api.Response, error) {
	for {
		span, err := r.Lookup(ctx, key, 0)
		if err != nil {
			return nil, err
		}
		request := newRequest(span)
		request.PartitionId, request.RangeGeneration = span.Id, span.RangeGeneration
		if read := request.GetRead(); read.GetSnapshotId() != 0 && api.GetPriority(ctx) != api.PriorityBatch {
			request.Permit = api.Permit_PERMIT_EXEMPT
		} else if read != nil {
			permits := r.NewPermits(0)
			for permits.StartPass() {
				if request.Permit, err = permits.Acquire(ctx, span.Id); err != nil {
					return nil, err
				}
			}
		}
		response, err := r.Call(ctx, request, 0)
		if err == nil || GetErrorCode(err) != api.ErrorCode_ERROR_CODE_RANGE_CHANGED && !r.IsDiscarded(span) {
			return response, err
		}
	}
}
