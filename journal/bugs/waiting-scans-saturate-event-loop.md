# Scans that waited for locks saturated their loop

**Found by** a model tester.

**Symptom.** While 1,000 scans waited for a transaction with 12,000 locks, payments on another partition took up to 7 s.

**Cause.** Every 100 ms, each waiter's timer walked all locks of its range twice. A turn ran all due timers.

**Fix.** A queued range caches one lock of each of up to 64 holders, and the search for an older waiter visits only keys with a queue. A waiter that still has to walk pauses in proportion to that work and to the number of waiters. A turn runs timers for at most 10 ms.

**Rejected.** Exempting a scan that is behind an older one with the same range would not help scans with different ranges.

**Cost.** A tree update when a key gets its first waiter or loses its last, and a clock reading per timer. With very many such waiters and holders, a repeated wound may come seconds later; the first is not delayed.

**Tests.** `TestWaitingScansDoNotRevisitAllLocks` and `TestDueTimersAreDividedIntoTurns`.
