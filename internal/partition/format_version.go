package partition

// GetFormatVersion implements txn.Replica.
func (l *leader) GetFormatVersion() uint32 { return l.host.set.Directory.GetFormatVersion() }
