# Between distant nodes, a failover of the metadata partition outlasted the receipt's timeout

Found by a model tester, on real processes.

**Symptom.** With round trips of 100 ms, the metadata leader's machine failed just after a SIGTERM. The stopping node stored no receipt, and its partitions waited for the crashed node after its return.

**Cause.** The store had 2 s for a dozen round trips and the failover.

**Fix.** After that timeout, the node tries again for 8 s if it still reaches enough metadata replicas. The steps are idempotent. A stop of the whole cluster [needed another check](whole-cluster-stop-retries-receipts.md).

**Cost.** A SIGTERM can take 8 s longer, also if the metadata partition is blocked although its nodes answer, or the node monitors too few of them. A stopping node of format version 4 keeps the short timeout.

**Test.** `TestReceiptIsStoredAcrossFailoverOfDistantMetadataLeader` fails without the fix.
