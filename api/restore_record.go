package api

// IsCurrentAfter reports whether the first resumptionCount resumptions of the metadata partition
// cannot have turned back the record.
func (r *RestoreRecord) IsCurrentAfter(resumptionCount uint64) bool {
	return max(r.Generation/GenerationsPerResumption, r.ConfirmedResumptionCount) >= resumptionCount
}
