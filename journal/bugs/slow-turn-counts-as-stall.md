# A slow turn counted as a stall, and the node lost its contexts

**Found by** a model tester, who saw one starved drain lose 1,296 contexts although no node was suspected.

**Symptom.** Beside three busy loops, a drain lost 27,521 of 60,000 contexts. The node had logged `stalled=true` for 200 ms, and its followers had taken over without handoffs. That needs no suspicion, so it is the likely cause of the first report too, whose logs are gone. A node with a whole core and 600,000 open transactions did the same without any drain.

**Cause.** A loop that ends no turn in 500 ms is stalled, and its followers campaign 150 ms later. On a quarter of a core that is a turn of 125 ms. The sweeps of all partitions ran in one turn and read every context, which took over 500 ms for 600,000. Stack dumps at the stall showed that.

**Fix.** The timeout grows with the node's wait for a CPU, up to the existing 3 s. A sweep skips the open transactions that cannot expire yet, and visits at most 256 others per partition.

**Cost.** A starved node reports a stuck disk later, in proportion. A partition finds at most 512 expired transactions per second, and one that its client's renewals have stopped naming up to 2 s late. A request that waits for their locks aborts them as before. Live transactions then [delayed the expiry of others](live-transactions-delay-expiry.md).

**Tests.** `TestTurnThatLacksCPUTimeIsNoStall`, `TestSweepsSkipTransactionsThatCannotExpire` and `TestSweepsTakeTurnsAmongManyDueTransactions`.

## A second cause

A drain of 600,000 transactions with 6,000 commits/s, which overloads three one-core nodes, still had stalls and lost 352,300 contexts. In a
repetition, seven of the first eight stack dumps were in a flush of the write buffer. Each flush copied up to 1 MiB of deferred writes, those of the partitions
with a handoff, and a slow flush made the next come sooner, down to every 16 KiB. A flush now waits for new writes of half that size, or a whole buffer
(`TestDeferredWritesAreCopiedInProportionToNewOnes`).
