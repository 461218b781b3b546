package partition

import "github.com/handoffdb/handoffdb/internal/protocol/format"

// IsActive implements txn.Replica.
func (l *leader) IsActive(feature format.Feature) bool { return l.worker.directory.IsActive(feature) }
