# Locks outlasted their transaction

**Found by** a reading of the manual, which lists these cases. No row or answer is wrong.

If a rollback was lost and its client closed, the locks stayed until they expired, because `Close` did not wait for the repeated `Release`. `Close` now runs one round of the pending releases and unpins, which takes a round trip, or a second if a partition is silent. In `TestCloseRepeatsLostRollback` the next writer waits 6 ms, and over 4 s without the fix.

An outage of 8 s after the seal of a switch did not extend a transaction's timeout, with or without a crash of the target (`TestOutageAfterSealDoesNotExtendTimeout`). Idle expiry during a switch, 65,536 pending rollbacks and a late first request were not run.

A model tester then found that `Close` missed a release which a background round had taken. It now repeats rounds until none is pending or the second has passed (`TestCloseWaitsForReleaseOfBackgroundRound`).
