package router

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
)

// CallByKey executes the request that newRequest builds on the partition of key. After
// a split it calls newRequest again, with the new span.
func (r *Router) CallByKey(ctx context.Context, key []byte, newRequest func(span *api.Descriptor) *api.Request) (*api.Response, error) {
	for {
		span, err := r.Lookup(ctx, key, 0)
		if err != nil {
			return nil, err
		}
		request := newRequest(span)
		request.PartitionId, request.RangeGeneration = span.Id, span.RangeGeneration
		if response, err := r.Call(ctx, request, 0); GetErrorCode(err) != api.ErrorCode_ERROR_CODE_RANGE_CHANGED {
			return response, err
		}
	}
}
