# A crash during another node's catch-up failed payments in a wave

**Found by** a model tester.

**Symptom.** At 60% of the capacity of one-core nodes, payments took 10 to 30 s, and up to 30,000 were refused.

**Cause.** Commits waited until the returned voter had applied its backlog. The other voter then led all partitions without spare capacity, until the controller moved some.

**Fix.** The voter logs first and applies later, and the winner of a failover hands off by itself. [The design](../second-crash.md) has the options and the figures.

**Cost.** Up to 128 MB on the returning node for a few seconds, and one postponed checkpoint. A saturated node makes at most one more planned switch for each failover that it has won.

**Tests.** `TestCommitsResumeBeforeReturnedVoterHasAppliedItsBacklog`, `TestApplyBacklogIsBounded`, `TestSaturatedWinnerOfFailoverHandsOffToReturnedVoter` and `TestChosenLeadersStayOnSaturatedNode`.
