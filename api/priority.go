package api

import (
	"context"
	"fmt"
)

// Priority is the share of a busy node that a call gets.
type Priority string

const (
	// PriorityNormal is the default.
	PriorityNormal Priority = "normal"
	// PriorityBatch gets the capacity that other calls leave, and a small share of a saturated node.
	PriorityBatch Priority = "batch"
)

// ParsePriority accepts "normal" and "batch".
func ParsePriority(text string) (Priority, error) {
	if priority := Priority(text); priority == PriorityNormal || priority == PriorityBatch {
		return priority, nil
	}
	return "", fmt.Errorf("priority is %.64q, expected %q or %q", text, PriorityNormal, PriorityBatch)
}

type priorityKey struct{}

// WithPriority returns a context whose calls have priority.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority)
}

// GetPriority returns the argument of WithPriority, or PriorityNormal.
func GetPriority(ctx context.Context) Priority {
	if priority, isSet := ctx.Value(priorityKey{}).(Priority); isSet {
		return priority
	}
	return PriorityNormal
}
