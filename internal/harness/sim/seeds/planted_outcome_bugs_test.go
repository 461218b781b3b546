package seeds

// plantedLossCountBugs need an accepted loss during commits, with clocks that are ahead.
var plantedLossCountBugs = []plantedBug{
	{"executing a commit with a stale loss count", "txn/loss_counts.go", []replacement{{
		"m.hasStaleLossCount(header) && (",
		"false && (",
	}}},
	{"preparing beside a lost vote", "txn/loss_counts.go", []replacement{{
		"api.GetLossCountAt(commit, index) < route.Partition.GetLossCount()",
		"false",
	}}},
	{"an abort for a query with a stale loss count", "txn/loss_counts.go", []replacement{{
		"m.isLossCountStale(*status.LossCount)",
		"m.isPreparedBeforeLoss(status)",
	}}},
	{"a vote for other loss counts", "txn/commit_digest.go", []replacement{{
		"m.hasOtherLossCounts(c, commit)",
		"false",
	}}},
	{"a commit before the home has fixed the loss counts", "../client/driver.go", []replacement{{
		"t.deferUnfixedParticipants()",
		"t.participants",
	}}},
	{"an abort for another cluster's ID", "txn/foreign.go", []replacement{{
		" || m.lacksClusterTag(id)",
		"",
	}}},
}
