# A snapshot abandoned its cut after a pin expired

- **Found by:** a model tester.
- **Symptom:** A renewed snapshot lost its link to one leader while it opened, for longer than its timeout. With 0.1 to 0.5 s of skew it then held 669 credits but 638 debits, in 4 of 4 runs. A backup showed it too.
- **Cause:** the pin expired with its cut, and the resent request created another, which returned the current clock. The client reads at the highest response.
- **Fix:** a pin records its highest cut, and a read above that is expired, which protects released clients. The coordinator also marks its response as a cut, and the client refuses any higher one. That covers renewals which have created all pins anew; a released client cannot renew while it opens.
- **Rejected:** comparing with `cut_timestamp`, which is the lowest of all attempts and may be below the successful one.
- **Cost:** such an opening fails with `ErrSnapshotExpired`, as any snapshot does whose pin expires.
- **Tests:** `TestSnapshotFailsIfPinExpiresWhileItOpens` and `TestSnapshotReadAboveItsCutsIsExpired` fail without the fix.
