package seeds

// plantedLossCountBugs need an accepted loss during commits, with clocks that are ahead.
var plantedLossCountBugs = []plantedBug{
	{"executing a commit with a stale loss count", "txn/records/loss_counts.go", []replacement{{
		"v.HasStaleLossCount(header) && (",
		"false && (",
	}}},
	{"preparing beside a lost vote", "txn/records/loss_counts.go", []replacement{{
		"api.GetLossCountAt(commit, index) < route.Partition.GetLossCount()",
		"index < 0",
	}}},
	{"an abort for a query with a stale loss count", "txn/records/loss_counts.go", []replacement{{
		"v.isLossCountStale(*status.LossCount)",
		"status.PrepareTimestamp < v.leader.Partition.State.LostBefore",
	}}},
	{"an abort for another cluster's ID", "txn/records/foreign.go", []replacement{{
		" || v.lacksClusterTag(id)",
		"",
	}}},
}

// plantedListingBugs need a failover between a listing and a read-only commit.
var plantedListingBugs = []plantedBug{
	{"an unrecorded commit of a rebuilt reader", "txn/statement.go", []replacement{{
		"c.isIDListed = true",
		"",
	}}},
	{"an unrecorded commit after a resent first statement", "../client/commit.go", []replacement{{
		"!p.needsAbortRecord && ",
		"",
	}}},
}

// plantedStatementBugs need a gateway caller that abandons an unanswered statement.
var plantedStatementBugs = []plantedBug{
	{"ignoring another statement with the same number", "txn/statement.go", []replacement{{
		"api.AreStatementsInConflict(header.Sequence, c.sequence)",
		"false",
	}}},
	{"ignoring a statement that the token omits", "txn/statement.go", []replacement{{
		"c.hasStatementUnknownTo(header))",
		"false)",
	}}},
}
