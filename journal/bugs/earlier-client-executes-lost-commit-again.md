# A client of format version 3 could have a lost commit executed again

- **Found by:** a model's reading of the manual, which listed it as a limit. Simulator tests then showed it.
- **Symptom:** after an accepted loss, a copy of the commit of a client whose clock was an hour ahead was executed again. A delayed first copy sufficed. For a resent one on another participant, the nodes' clocks had to be ahead too.
- **Cause:** such a client sends no [loss counts](../loss-counts.md). The nodes compared the age of the first copy with wall clocks, and exempted a copy without an age.
- **Fix:** the comparisons are deleted. A coordinator that has had a loss requires the ID's tag, which proves a later start. No such proof exists for another participant, so both it and the remaining participants refuse the commit. The first copy gets an error that names the reason.
- **Cost:** that client can use a partition that has ever had a loss only as a transaction's first one, until it is rebuilt. With a stale route it gets one unknown outcome there.
- **Remaining:** before format version 4 is active, queries between participants carry no counts. A fast clock can then turn `expired` into `aborted`, but executes nothing twice. The latter was wrong, and both are now [fixed](lost-commit-is-aborted-before-format-4.md) between upgraded nodes.
- **Tests:** `TestCoordinatorRequiresTagFromEarlierClientAfterLoss` and `TestEarlierClientCannotCommitOnOtherParticipantAfterLoss` fail without the fix. `TestInspectionAfterLossDoesNotEndUntaggedTransaction` had relied on the exemption, and now sends loss counts.
