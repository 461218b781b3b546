# A resent range delete deleted a second page

- **Found by:** a model tester.
- **Symptom:** one gateway `Execute` with `delete_scanned` and `limit` 10 deleted 20 rows when the leader's response was 1.5 s late. Ten of them lay beyond the returned `resume_key`.
- **Cause:** the router resends an unanswered statement, and the leader executed each copy. A delete is not idempotent: the second copy no longer sees the rows of the first, and takes the next page.
- **Fix:** the context records the keys that its latest request has deleted (`requestEffects`), a handoff carries them, and each copy is answered from them. A failover loses the context and its epoch together, so the copies on two leaders cannot both commit.
- **Splits:** if a split divides the page, no answer is right for every copy. The caller's token may or may not name the child, so the rows beyond the split key may or may not commit. Returning the original `resume_key` was rejected for that reason. Either half aborts a detached transaction when it gets a copy, or a request without its epoch. A model tester found that the same events had failed a valid Java `deleteRange` as an invalid request, since the child took its deletes for those of an abandoned statement. That is now the retryable abort too. A Go client needs no abort, since it repeats the delete to the end of its range.
- **Upgrade:** the new fields of a handoff are optional, so they need no activation. A context that a leader of format version 4 has exported lacks them, and a copy of a range delete then aborts it retryably. Such a leader still has the bug itself.
- **Cost:** two bytes per context in a handoff, and those retryable aborts.
- **Tests:** `TestCopyOfLimitedDeleteDeletesNoFurtherRow`, `TestSplitOfDeletedPageAbortsOnlyUnansweredDetachedDelete` and `TestKnownIssueCopyOfDeleteAbortsAfterHandoffOfFormatVersion4` fail without the fix.
