# A rollback, status query or wound did not abort a pending commit

- **Found by:** a model tester, as a regression of the fix for [large commits](executing-commits-settled-as-abandoned.md).
- **Symptom:** The home had prepared, and another participant queued the commit behind 16 large ones. `Rollback` and `GetStatus` waited 9 to 16 s, and then reported a commit. Older transactions waited as long for its locks.
- **Cause:** The home forwarded a client's query as one about abandonment, which leaves a pending commit undecided. The repeated rounds also suppressed the round of a wound.
- **Fix:** After a wound, or a client's query that found the commit pending, every settling round reports a conflict.
- **Cost:** In the second case, the committer gets `ErrConflict` instead of `ErrSettled`.
- **Tests:** `TestClientQueryAtPreparedCoordinatorAbortsPendingCommit` and `TestAbandonmentRoundsDoNotSuppressWound` fail without the fix. In the reproduction, the calls return within 0.32 s (2 runs).
