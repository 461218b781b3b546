# Open: locks outlast their transaction

**Found by** a reading of the manual, which lists these cases. No row or answer is wrong, and no fix was attempted.

If a rollback is lost and its client closes, the locks stay until they expire, because `Close` does not wait for the repeated `Release`. `TestKnownIssueLostRollbackOfClosedClientKeepsLocks` shows it.

An outage of 8 s after the seal of a switch did not extend a transaction's timeout, with or without a crash of the target (`TestOutageAfterSealDoesNotExtendTimeout`). Idle expiry during a switch, 65,536 pending rollbacks and a late first request were not run.
