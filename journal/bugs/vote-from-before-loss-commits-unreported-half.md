# A payment committed by half after an accepted loss, and was in no report

- **Found by:** a model tester, on real processes, in 8 of 8 runs. No clock was wrong.
- **Symptom:** One partition prepared, answered the client, and lost its majority. The other waited for a lock, or for the lost node, and prepared only after `partition recover --accept-loss` had read it. `Commit` returned nil, with a debit and no credit.
- **Cause:** A client decides on the votes alone, and nothing told the second partition that the first vote was void.
- **Fix:** A resumed descriptor has the time of its loss. A partition aborts a commit instead of preparing it if that began before the loss of another participant, by its ID or by the age of its first copy. The command waits until every node has that descriptor, and then reads all other partitions again, which finds what they prepared in between.
- **An interrupted command** still omitted the payment, as a model tester showed in 3 of 4 runs. It had freed the waiting partition before that knew of the loss, and a repeated run has no loss to read for. It now waits for the descriptor first. If it ends before the second read, its report names the range as `interrupted` (`TestInterruptedRecoveryNamesRangeWhoseReportIsIncomplete`).
- **The second read** had two faults of its own, found by that tester. A replica move made it fail, in 7 of 16 losses, so it now surveys again. It dropped a fast client's commit as a later one, so it now asks the resumed partition for its record of each such commit (`TestSecondReadFollowsMoveAndListsOnlyHalfPaymentOfFastClient`).
- **Cost:** One more lookup in the directory for each other participant of a prepare. The command reads the retained outcomes twice, the second time while the partitions serve.
- **What remains:** If the client's clock is ahead by more than the outage lasted, its commit is refused only by its age, which a released client's resent copy lacks. The second read also omits such an ID while it is only prepared.
- **Tests:** `TestVoteFromBeforeLossCommitsNothingAfterRecovery` and `TestReportListsPaymentThatPreparedAfterItsFirstRead`. In the reproduction, the payment now aborts in one variant, and is listed in the other.

[Loss counts](../loss-counts.md) have since closed what remained for current clients, and replaced the expected-failure tests.
