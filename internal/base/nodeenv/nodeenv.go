// Package nodeenv bundles the interfaces of package env with the storage engine.
// It is separate from env so that clients do not link the engine.
package nodeenv

import (
	"log/slog"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// Environment is the outside world of one run of one node.
type Environment struct {
	Runtime env.Runtime
	Network env.Network
	Log     env.Log
	Files   env.Files
	Engine  engine.Engine
	Logger  *slog.Logger
	// DiskEvidence is what the replicas have yet to log.
	DiskEvidence DiskEvidence
	// ClearDiskEvidence is called once they have, if DiskEvidence.IsPending. It may block on the disk.
	ClearDiskEvidence func()
}

// DiskEvidence is what a data directory shows, outside the log's records, about writes that it may
// lack. Each start gets it again until Environment.ClearDiskEvidence is called.
type DiskEvidence struct {
	// IsCopy is set if the files are copies, and so may be outdated.
	IsCopy bool `json:"is_copy,omitempty"`
	// IsConfirmed is set in place of IsCopy once an operator has declared the files current.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
	// HasDroppedTail is set if the log's last write was invalid: torn, or damaged after its sync.
	HasDroppedTail bool `json:"has_dropped_tail,omitempty"`
	// CopyID is random for each copy, and 0 for files that were never copied. It is never cleared.
	CopyID uint64 `json:"copy_id,omitempty"`
}

// IsPending reports whether the replicas have anything to log.
func (e DiskEvidence) IsPending() bool { return e.IsCopy || e.IsConfirmed || e.HasDroppedTail }
