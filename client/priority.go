package client

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
)

// Priority is the share of a busy node that a call gets. It does not affect lock conflicts.
type Priority = api.Priority

const (
	// PriorityNormal is the default.
	PriorityNormal = api.PriorityNormal
	// PriorityBatch is for payrolls, scans and bulk deletes. They get the capacity that other
	// calls leave, and a small share of a saturated node, so that they still finish.
	PriorityBatch = api.PriorityBatch
)

// WithPriority returns a context in which the calls of a Client, a Txn or a Snapshot have priority.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return api.WithPriority(ctx, priority)
}
