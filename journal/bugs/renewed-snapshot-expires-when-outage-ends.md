# A backup that began in a long outage failed at its end

**Found by** a model tester. [Cuts](backup-has-credit-without-earlier-debit.md) had caused it.

**How it showed.** A renewed snapshot waited out an outage that was longer than its timeout, and then failed as expired.

**Cause.** The survey reached the returned partition before the client's pin did. After the snapshot's timeout, the coordinator took any missing pin for an expired one.

**Fix.** The pin must also have been missing for 30 s of completed surveys, which is several times a client's longest interval between resends. Restarting the timeout with each pin would not do, because resends would then keep a snapshot with a truly expired pin waiting without end.

**Test.** `TestRenewedSnapshotOpensIfSurveyPrecedesPinAfterOutage` failed before the fix. The reproduction passes.
