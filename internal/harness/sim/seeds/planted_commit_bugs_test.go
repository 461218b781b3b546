package seeds

// plantedReelectionBugs need commits that are shed, around a second election of their leader.
var plantedReelectionBugs = []plantedBug{
	{"shedding a logged commit", "txn/refusal.go", []replacement{{
		"if m.answerFromRecord(call) {",
		"if false {",
	}}},
	{"dropping a logged commit as late", "txn/manager.go", []replacement{{
		"m.answerFromRecord(call) || declared.IsDroppedIfLate && m.DropIfLate(call)",
		"declared.IsDroppedIfLate && m.DropIfLate(call) || m.answerFromRecord(call)",
	}}},
	{"aborting a prepared transaction on a report", "txn/resolver/reported_abort.go", []replacement{{
		"s.startRound(r, true, false)",
		"s.transactions.LogOutcome(r, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK))",
	}}},
	{"executing a replayed commit", "transport/replay.go", []replacement{{
		"request.GetCommit() == nil",
		"true",
	}}},
}

// plantedResentCommitBugs need several copies of a commit, around splits of its keys.
var plantedResentCommitBugs = []plantedBug{
	{"committing an unlisted participant", "txn/resolver/round.go", []replacement{{
		"!slices.Contains(outcome.Participants, s.leader.PartitionID)",
		"false",
	}}},
	{"undecided from an earlier round", "txn/resolver/round.go", []replacement{{
		"!slices.Contains(round.observers, call)",
		"false",
	}}},
	{"a commit for a new child without a status query", "../client/driver.go", []replacement{{
		"t.checkUndecided(ctx, children)",
		"t.checkUndecided(ctx, nil)",
	}}},
}
