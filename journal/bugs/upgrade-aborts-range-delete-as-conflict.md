# An upgrade aborted conflict-free range deletes as lock conflicts

**Found by** model testers. Two of them had seen single conflict-free transactions abort as "lock conflict" in clusters with mixed builds, and suspected the preemption of slow clients. That acts only on a lock that has a waiter.

**Symptom.** In a rolling upgrade from format version 4, about 20 of 3,500 transactions with a `DeleteRange` aborted.

**Cause.** A leader of that version does not hand off [which page a statement has deleted](resent-limited-delete-exceeds-limit.md), so its successor aborted the transaction at each copy of a range delete.

**Fix.** A Go client deletes to the end of its range, so a further page is harmless, and its copy is now executed. It still aborts if it carries a write inside the range, which could undo its own delete. So does a detached statement, whose limit a second page would exceed.

**Test.** `TestCopyOfGoClientsDeleteContinuesAfterHandoffOfFormatVersion4`.
