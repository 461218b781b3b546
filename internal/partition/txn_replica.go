package partition

// IsKnownPartition implements txn.Replica.
func (l *leader) IsKnownPartition(partitionID uint64) bool {
	return l.host.set.Directory.GetRoute(partitionID) != nil
}

// ExpediteProposals implements txn.Replica, by ending the current batch delay.
func (l *leader) ExpediteProposals() {
	l.submitTime = l.host.Loop.Now() - maxBatchDelay
	l.markDirty()
}
