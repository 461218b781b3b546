# Two speed-ups for many open transactions broke promises

**Found by** a model tester, on real processes, within minutes of the changes in [drain-preemption.md](../drain-preemption.md).

**A late commit.** Beside 20,000 open transactions on its partition, one with a timeout of 2 s committed after 25 s. Only the sweep enforced
the timeout, and it now visits 256 open transactions at a time. A request therefore aborts a transaction that has been expired for a sweep
interval. Its memory and unawaited locks can still be freed late: a cycle takes a second per 512 idle transactions of the partition.
`TestTimeoutHoldsBeforeSweepsReachTransaction` shows it. The import of a handoff then granted a new interval, which `TestSwitchDoesNotReviveExpiredTransaction` covers.

**A failover by one scan.** With eight thin locks per owner and no limit, a scan beside 60,000 transactions on one partition inflated
420,000 locks in one turn. The node reported a stall, and lost all contexts. The limit is now 65,536, which `TestThinLocksAreBoundedForAnyOwnerCount`
checks. That inflation still takes four times as long as that of 16,384 did.
