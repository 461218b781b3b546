# A waiting read prolonged deadlocks, and payments failed

**Found by** a model tester, in the fix of [starved reads](fast-leader-clock-starves-reads.md).

**Symptom.** With 700 transfers/s between two partitions of 30 accounts, beside 500 scans/s, 429 to 634 of 8,300 transfers failed. The median took 5 s.

**Cause.** A waiting read preceded every writer. The older transaction of a deadlock was then not the head of its queue, and wounded nobody. A scan also closed new cycles: a writer waited for the scan, the scan for a younger holder of another key, and that holder for the writer on the other partition. Both lasted until the read yielded.

**Fix.** A read starts with the leader's time as its age. Each review moves it forward to just behind the youngest conflicting holder. A writer that is older than a holder passes it, and no other does. If writers with slow clocks pass, they become the holders, and the next review moves the read ahead of their successors.

None of 8,450 transfers failed, the median took 2 ms and the slowest 56 ms. With the leader's clock 60 s ahead, reads take 0.10 s, as with correct clocks.

**Failed attempt.** Letting a writer behind a read wound its own blockers leaves the cycles through a scan: 1,628 transfers failed.

**Cost.** One more visit of the holders per review of a waiting read.

**Tests.** `TestWriterOlderThanHolderPassesWaitingRead`, `TestOlderWriterWoundsHolderThatReadWaitsFor`, `TestWritersWithSlowClockDoNotStarveReadBehindOtherHolder`.
