# An abandoned scan blocked the writes of its range for a whole outage

Found by a model tester, on real processes.

**Symptom.** A payment stayed prepared on a healthy partition, because its other partition had no majority. A scan waited for it, and timed out. Every put in the scan's range then aborted as busy until the outage ended.

**Cause.** Writers queued behind the waiting read, and nothing removed it: it had no deadline, and was tested for an outage only on arrival. Such reads also stayed among the partition's 4,096 waiting ones.

**Fix.** The read [lets writers pass](reader-scan-aborts-prepared-payment.md), and ends at its deadline. Waiting reads, snapshot reads and pins are refused once the outage is detected.

**Cost.** A timer per waiting read.

**Test.** `TestWaitingReadEndsAtItsDeadline` and `TestOutageRefusesReadsThatAlreadyWait` in `internal/txn`.
