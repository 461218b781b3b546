# A transaction that expired while idle committed after a failover

- **Found by:** a model tester, as the remainder of [an earlier bug](idle-expired-transaction-commits.md).
- **Symptom:** a client was silent until its transaction aborted. After a failover it returned, rebuilt the transaction and committed it. The commit was serializable.
- **Cause:** the abort was only in the leader's memory.
- **Fix:** the next sweep logs an abort record for a transaction with a lease that has timed out, or that has been aborted and whose client has been silent for 10 s. The record refuses the rebuild and the commit. It is the existing record, so released clients and nodes understand it.
- **Rejected:** the client cannot refuse the rebuild by itself. To it, a leader that it could not reach for 10 s looks like one that has been dead for as long.
- **Cost:** one entry and one stored outcome per expired transaction and partition. A sweep logs at most 128 per partition, or 256 a second, so that a crashed client with many transactions does not delay commits. That bound is an estimate, not measured.
- **Test:** `TestIdleExpiredTransactionStaysAbortedAfterFailover` fails without the fix, both after 10 s and beside a waiter.

## The time until the record

- **Symptom:** a waiter took the locks of a silent client and committed. A failover preceded the next sweep, and the holder committed too. Of 600 transactions that had expired together and left `txn list`, 472 had no record at a failover, and the first of those committed.
- **Cause:** the abort took effect first, and was logged later.
- **Fix:** the record is the abort. It is proposed before the locks are released, so it precedes the waiter's entries, and `txn list` shows the transaction until it is applied. A failover before that loses an expiry that nobody has seen, as it loses any uncommitted entry. The bound of 128 per sweep now delays the expiry instead of its record, and such a sweep is repeated after 100 ms.
- **Rejected:** one record per session would refuse the rebuild of its live transactions too, and needs a bounded list and a format version.
- **Cost:** a mass expiry takes one or two seconds per 1,000 transactions of a partition, which keep their memory meanwhile. A waiter still gets its lock at once, with one entry per holder. Payments are unchanged.
- **Tests:** `TestExpiryPrecedesCommitOfItsWaiter` and `TestMassExpirySurvivesFailover` fail without the fix.

## On an exhausted disk

- **Found by:** reading. An exhausted disk logged no expiry, to spare its reserve, so the transaction could commit after a failover.
- **Fix:** the exception is gone. The record is an abort like that of a status query, which an exhausted disk has always logged.
- **Cost:** about 20 bytes of the reserve per expired transaction and partition, under [the bound for all aborts](refused-gateway-payments-exhaust-disk.md).
- **Test:** `TestExpiryOnExhaustedDiskSurvivesFailover` fails without the fix.
