# A transaction that expired while idle committed after a failover

- **Found by:** a model tester, as the remainder of [an earlier bug](idle-expired-transaction-commits.md).
- **Symptom:** a client was silent until its transaction aborted. After a failover it returned, rebuilt the transaction and committed it. The commit was serializable.
- **Cause:** the abort was only in the leader's memory.
- **Fix:** the next sweep logs an abort record for a transaction with a lease that has timed out, or that has been aborted and whose client has been silent for 10 s. The record refuses the rebuild and the commit. It is the existing record, so released clients and nodes understand it.
- **Rejected:** the client cannot refuse the rebuild by itself. To it, a leader that it could not reach for 10 s looks like one that has been dead for as long.
- **Cost:** one entry and one stored outcome per expired transaction and partition. A sweep logs at most 128 per partition, or 256 a second, so that a crashed client with many transactions does not delay commits. That bound is an estimate, not measured.
- **Remainder:** a failover before the record is committed, usually within half a second of the abort, still loses it. So does a partition that discards aborts beyond its latest 2,048 before it has logged them. Transactions without a lease log nothing, nor does a partition with an exhausted disk.
- **Test:** `TestIdleExpiredTransactionStaysAbortedAfterFailover` fails without the fix, both after 10 s and beside a waiter.
