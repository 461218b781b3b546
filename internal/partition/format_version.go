package partition

// GetFormatVersion implements txn.Replica.
func (l *leader) GetFormatVersion() uint32 { return l.worker.directory.GetFormatVersion() }
