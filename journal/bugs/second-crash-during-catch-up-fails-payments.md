# A crash during another node's catch-up failed payments

Found by a model tester: `bench failover --faults second-crash` at 60% of the capacity refused 15,000 to 32,000 payments.

**Causes.** After a stall of 1 to 2 s, one node led every partition and served at most the offered rate.

- Fresh calls kept it saturated for 1.5 s, so it reported a lasting overload, and the client refused the stall's backlog.
- It kept all leaders. Balancing waited for a minute, and for both other voters, one of which the saturated node took 30 s to bring up to date.

**Fix.** After a stall, an overload is lasting only after 15 s, weighted by the excess load, which the length of the clients' fresh queues
shows. The controller moves leaders from a saturated node to an underused, current voter at once.

**What failed.** The first part alone made it worse: the backlog grew for 20 s to the client's limit of 65,536 calls, and 46,000 failed.
Commit 874fa8f judged the trend by the reported stale queues, which are up to 5 s old while they get no permits.

**Result.** Four runs of five on a shared machine failed no payment, and their slowest took 1.9 to 15 s. One beside a compiler on the same
processors, with a stall of 4.2 s, refused 12,970. Four of the five had `--crash-delay 500ms`: at the default, about half of all runs crash the
second node before the first votes again, and end without a majority. That is open, and `TestKnownIssueVoterFailureBeforePromotionStopsPartition` shows it.

**Cost.** A real overload that begins with a stall is refused after 15 s instead of 2 s, or later if it is slight. With more than 64 queued
requests for permits, a stall counts only if it began before them, so thousands of clients may still be refused.

**Tests.** `TestBacklogOfStalledFollowersCommitsAtReducedCapacity`, `TestBacklogOfStallIsLastingOverloadOnlyIfItKeepsGrowing`,
`TestStallsForFlushesOfWriteBufferRefuseNoPayment`, `TestSaturatedNodeLosesLeadersWithoutBalancingDelay` and
`TestLeaderReportHasCountersThatPlacementReads`.
