package api

// IsCurrentAfter reports whether the first unsafeRecoveryCount unsafe recoveries of the metadata partition
// cannot have turned back the record.
func (r *RestoreRecord) IsCurrentAfter(unsafeRecoveryCount uint64) bool {
	return max(r.Generation/GenerationsPerUnsafeRecovery, r.ConfirmedUnsafeRecoveryCount) >= unsafeRecoveryCount
}
