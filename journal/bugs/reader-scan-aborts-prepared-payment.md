# A lock-free scan aborted transactions

Found by a model tester, on real processes.

**Symptom.** While a reader's scan waited for a slow prepared payment, a put of another key in its range aborted as busy, and a younger prepared payment aborted with a lock conflict.

**Cause.** A waiting read had the rights of a transaction: younger writers queued behind it without a bound, and it wounded younger holders.

**Fix.** A read wounds nothing. While it waits for a holder that has been prepared for 50 ms, it stays outside the lock queues. That age doubles, up to 2 s, each time that other holders have succeeded a slow one.

**Rejected.** If no writer ever queued, a read of a busy account would starve. Waiting only for the holders at the read's arrival is not linearizable, because later transactions are applied out of order.

**Cost.** A read waits longer among slow writers that overlap. It then still delays later writers, for up to the time that one of them is prepared.

**Test.** `TestWaitingReadForcesNoOutcome` and `TestWaitingReadStopsDelayingWriters` in `internal/txn`. `TestOverlappingSlowWritersDoNotStarveRead` guards the read's progress.
