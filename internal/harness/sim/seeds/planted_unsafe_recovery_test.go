package seeds

var plantedSplitOffRowsBugs = []plantedBug{
	{"a removal that asks no split-off range", "partition/removal.go", []replacement{{
		"r.confirmSplitOffRanges(newest)",
		"true",
	}}},
	{"a replayed removal that deletes split-off rows", "partition/removal.go", []replacement{{
		"r.hasSplitOffRows(r.getNewestDescriptor())",
		"r.hasSplitOffRows(successor)",
	}}},
	{"a snapshot that deletes split-off rows", "partition/split_off_rows.go", []replacement{{
		"|| r.confirmSplitOffRanges(successor)",
		"|| true",
	}}},
	{"an empty replica that confirms a split-off range", "partition/split_off_rows.go", []replacement{{
		"r.state != nil && newest.HasReplica",
		"newest.HasReplica",
	}}},
	{"split-off rows dated after their prepared transactions", "partition/split_off_rows.go", []replacement{{
		"r.state.Clock.GetClosedTimestamp()",
		"r.state.State.Clock",
	}}},
	{"split-off rows with uncommitted entries", "partition/unsafe_recovery_state.go", []replacement{{
		"if !request.HasAncestorSource() {",
		"if true {",
	}}},
	{"a record of the parent that vouches for split-off rows", "admin/unsaferecovery/lost_descendants.go", []replacement{{
		"if recovery.deletesSource &&",
		"if false &&",
	}}},
}

var plantedPromotionBugs = []plantedBug{
	{"a recovery's source that promotes a superseded log", "partition/replica.go", []replacement{{
		"r.additionIndex = r.getAppliedIndex()",
		"r.additionIndex = 0",
	}}},
	{"a snapshot's receiver that promotes a superseded log", "partition/snapshot.go", []replacement{{
		"r.additionIndex = r.getAppliedIndex()",
		"",
	}}},
}
