# A pausing client whose clock was behind counted as slow

**Found by** reading, as a limit of the [preemption of slow clients](slow-client-wins-every-conflict.md).

**Symptom.** With its clock 5 s behind, a client that held each lock for 700 ms was preempted by younger transactions.

**Cause.** A node derives the transit of a first request from the start time in its ID, which has the client's uncorrected clock.

**Fix.** The client adds the offset that it has learned for its priorities to the age that it reports.

**Still open.** It learns no offset below 300 ms. Subtracting that much from each transit would hide the links with round trips of up to 600 ms.

**Tests.** `TestPausingClientWithLateClockKeepsItsLocks`, and `TestKnownIssuePausingClientWithSlightlyLateClockLosesConflicts` for the rest.
