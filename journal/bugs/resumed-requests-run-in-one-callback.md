# One callback executed all requests that an event had held back

**Found by** a model tester, with further cases by reading.

**Symptom.** 1,000 readers of a table waited for one row's lock. Its release stalled the leader into a failover: payments took 0.7 s, and an idle transaction aborted.

**Cause.** Each request was bounded to a step, but not their number. The same held at the end of a cut's barrier, and for the requests that a new leader had parked.

**Fix.** All three stop once the loop's turn has lasted 10 ms. A remaining waiter is scheduled by itself, as bulk work if it is large, so a later payment does not queue behind it. Queued barriers still begin after all delayed commits. The slowest payment beside such a release takes 33 to 52 ms.

Two more costs grew with the number of waiters:

- A release tested each waiter against the stored intents of each large transaction. It now wakes the waiter, whose own step pays for those reads.
- Each granted key visited all waiting scans. Those visits now count towards the request's step.

**Check.** With a CPU model, the simulator fails any callback above 50 ms. No existing scenario reached that.

**Partly refuted.** A snapshot read that walks all undo records of a key runs in the background, in `startSnapshotRead`. It runs on the loop only when it is [repeated after a wait for result memory](repeated-snapshot-read-walks-undo-records.md).

**Cost.** One clock read for each further request that a callback resumes.

**Tests.** `TestReleasedLockResumesItsWaitersInSteps`, `TestNewLeaderExecutesParkedRequestsInSteps`, `TestDelayedCommitsResumeOverSeveralTurns`, `TestReleaseLeavesTestOfStoredLocksToWokenWaiters`, `TestStatementAmongManyWaitingScansLocksInSteps`.
