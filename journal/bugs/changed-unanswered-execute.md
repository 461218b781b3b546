# A transaction committed after its caller had changed an unanswered `Execute`

**Symptom.** A gateway caller broke rule 3: after a timeout, it sent another statement with the same token. The first version had reached one partition but not the home. The transaction committed with the second version only.

**Fix.** A partition that receives both versions already aborted. Now a gateway does too. It remembers the sequence number of each statement until that has a result, for the latest 16,384 or more such statements. A call that neither repeats nor includes one aborts the transaction.

**What remains** needs the later calls to avoid that gateway, or follow its restart, and to avoid every partition that executed the first version. No node has then seen both. Asking all partitions at each commit would not help either, since the first version may still be in the network.

**That case contradicts no answer:**

1. The first version was never answered, so nothing promised its effects.
2. The home receives every answered statement, and each other partition of the commit receives the commit. One that has executed the first version finds its number with another digest, or a number above the token's for that partition, or writes without an epoch in the token. It aborts before it answers. If the first version arrives later, it is stale, conflicts, or finds the record.
3. Any other partition is in no prepare record's list, so its context can only abort.

The commit thus has the effects of exactly the answered statements, and no answered read has seen the first version. The execution equals one in which the network lost that request. This relies on different 31-bit digests, which one in 2^31 changed statements lacks.

**Tests.** `TestGatewayRefusesChangedUnansweredStatement` failed before the fix. `TestChangedStatementSeeds` checks the argument around splits, switches and failovers. Before the fix, 10,000 transactions, of which 8,512 abandoned a statement, had no wrong read, status or row. It finds the removal of either check of item 2 within 6 seeds.
