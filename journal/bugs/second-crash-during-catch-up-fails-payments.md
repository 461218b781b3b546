# A crash during another node's catch-up failed payments

**Open.** The change below is commit 874fa8f. It is withdrawn, with its tests, until it is verified.

Found by a model tester: `bench failover --faults second-crash` at 60% of the capacity refused 15,000 to 32,000 payments.

**Cause.** A trace showed a stall of 1.2 s, after which one node led every partition and served about the offered rate.
Fresh calls kept it saturated for 1.5 s, so it reported a lasting overload, and the client refused the stall's backlog.

**Change.** After a proposal that took 250 ms, the overload is lasting only after 15 s, not counting seconds in which the
stale backlog shrinks. A proposal made during a long queue of clients does not count, since their load alone delays it.

**Cost.** A real overload that begins with a stall is refused up to 13.5 s later, or later still if its backlog fluctuates.

**Tests.** `TestBacklogOfStalledFollowersCommitsAtReducedCapacity` and `TestBacklogOfStallIsLastingOverloadOnlyIfItKeepsGrowing`.

**Open.** With the 15 s alone, one run failed no payment, and one beside a compiler on the same processors failed 37,021.
The rule for a shrinking backlog came afterwards and has not run on real processes, so the expected failure stays.
