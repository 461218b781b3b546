# A payment's debit committed, and its credit aborted

Found by a model tester, on real processes.

## Symptom

After a switch that timed out under load, `Commit` returned an `*OverloadedError` and `GetStatus` answered `committed`. The payer had
-100, and the payee nothing. Each of 5 runs had 7 to 11 such payments.

## Cause

The home [shed a logged commit](switch-timeout-sheds-logged-commit.md), so the client sent an aborted `Finish` although both partitions
were prepared. The payee's partition logged that abort, after it had told the home that it was prepared.

## Fix

Besides the fix of the first step, an aborted `Finish` or a `Release` only makes a prepared participant start a settling round
(`internal/txn/resolver/reported_abort.go`). It aborts once it has read an abort from another partition's record. With three or more participants,
each such round also asks one of the others in turn, so that an unavailable home does not keep the locks of an aborted transaction.

| Option | Verdict |
|---|---|
| Believe a `Finish` from another partition | Not built. Followers and the parents of a split forward clients' requests in the same form, also those of earlier releases |
| Believe a `Finish` whose cause is that of a vote | Not built. It would save the round below, but rests on the client again |
| Ask all other participants | Not built. The calls would be quadratic in their number |

## Cost

Only transactions that abort after a participant has prepared pay anything, such as a declined payment between two partitions.

- That participant sends a status query, and holds its locks for one more round trip. In the simulator, with 1 ms per hop, a read of
  the payee directly after a declined payment took 5.2 to 6.9 ms instead of 4.1 to 4.5 ms.
- If the other partition had refused the commit without a record, as overloaded or for a full disk, it logs one refusal. The abort then
  counts as `settled` instead of `rollback`.

## Tests

`TestFalseAbortReportLeavesPreparedWrites` and `TestThirdParticipantConfirmsAbortWithoutCoordinator` failed before the fix. The original case
passed with 128,000 payments, both with all fixes and with that of `Refuse` undone. `TestReelectionSeeds` reports aborts of random
payments. With the fix undone, as a planted bug, its seed 9 left half a payment.

The unit tests of escrow and of `Release` had relied on the old behaviour. They also answer the settling query now.
