# A surviving leader's page omitted a gap that it had only proposed

- **Found by:** a model tester, on real processes, after [the fix for surviving replicas](surviving-replica-hides-rollback-from-archive.md).
- **Symptom:** the leader was paused through a rollback of the other two volumes. Some shards then wrote an object of the new history into the old generation, and a restore of the lost period had half payments. About one attempt in six showed it.
- **Cause:** a page took its gap from the applied state. A read between the proposal and the application of a gap got a page into the lost period without one.
- **Failed attempt:** ending each page at the start of a proposed gap. The seventh attempt still restored 63 half payments. That was not traced; the applied clock, which is the gap's start, may already be in the lost period.
- **Fix:** a page reports the proposed gaps as it does the applied ones. Ten attempts then passed, as did 22 with the tester's equivalent patch.
- **Cost:** a gap that never commits causes one needless check of the destination.
- **Test:** `TestPageReportsProposedGap`.
