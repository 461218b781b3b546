package partition

import "github.com/handoffdb/handoffdb/internal/protocol/format"

// GetFormatVersion implements txn.Replica.
func (l *leader) GetFormatVersion() uint32 { return l.worker.directory.GetFormatVersion() }

// IsActive implements txn.Replica.
func (l *leader) IsActive(feature format.Feature) bool { return l.worker.directory.IsActive(feature) }
