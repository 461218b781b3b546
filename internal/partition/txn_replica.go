package partition

// IsKnownPartition implements txn.Replica.
func (l *leader) IsKnownPartition(partitionID uint64) bool {
	return l.host.set.Directory.GetRoute(partitionID) != nil
}
