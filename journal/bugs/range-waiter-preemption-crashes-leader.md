# A leader crashed if a session's round trip rose while its scan waited

**Found by** a model tester, in the [preemption of slow clients](slow-client-wins-every-conflict.md).

**Symptom.** With 50 waiting scans of a session whose estimate alternated between 0 and 600 ms, the node dereferenced nil in 6 of 7 runs.

**Cause.** `preemptSlowClients` reads a waiter's round trip twice. If another event loop raised it in between, a waiter for a range had to yield to itself, and the refusal read the key of a queue that a range does not have.

**Fix.** Only the waiters of a key's queue are refused. It costs nothing.

**Test.** `TestRangeWaiterSurvivesRiseOfItsRoundTripDuringPreemption` raises the estimate between the two reads.
