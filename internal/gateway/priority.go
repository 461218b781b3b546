package gateway

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
)

// PriorityHeader holds the api.Priority of a call, or of all calls of a Batch stream.
const PriorityHeader = "handoffdb-priority"

// parsePriorityHeader returns UNAVAILABLE for a malformed header, for the reason of getClientOfCall.
func parsePriorityHeader(ctx context.Context) (priority api.Priority, err error) {
	priority = api.PriorityNormal
	for _, text := range metadata.ValueFromIncomingContext(ctx, PriorityHeader) {
		if priority, err = api.ParsePriority(text); err != nil {
			return "", status.Errorf(codes.Unavailable, "header %s: %v", PriorityHeader, err)
		}
	}
	return priority, nil
}

// applyPriorityHeader returns the context of a new call. getClientOfCall refuses a malformed header.
func applyPriorityHeader(ctx context.Context) context.Context {
	if priority, _ := parsePriorityHeader(ctx); priority == api.PriorityBatch {
		return api.WithPriority(ctx, priority)
	}
	return ctx
}
