# The report of a loss omits half of a payment (partly open)

**Found by** a model tester, on real processes.

**Symptom.** A payment committed on one partition, a split separated its accounts, and the lower half resumed from before the payment. The credit remained without the debit, and the report named neither the payment nor the upper range. The same happened without a split once the payment's record had expired.

**Cause.** The report finds transactions by their records. A split leaves those in the lower half, and the purge deletes them after the retention. Rows carry no transaction ID, so in both cases the ID is on no surviving disk, and no change to the command can find it.

**What changed.** A split copies the parent's latest outcomes to the child, up to 768 KiB or about 20,000, and the report lists their commits. The copy first took whole
windows of 4.3 s, so a partition with more than that in one window passed on none. It now takes periods of 67 ms, and the child stores the start time from which its copy is complete.
The report names each range and period for which no record remains: a lost range from its surviving clock to the purge, and a split-off range from its ancestor's surviving clock to the start of its copy.

**What remains.** The transactions of those periods have no ID in the report. With bounded storage no design can list all: a replica may be absent, and a partition that resumes empty has
existed, for any length of time, and the list would need every commit of that time. `--retention` is that bound. These options would move it, and only the first was built:

| Option | Assessment |
|---|---|
| A split copies all retained outcomes | It lists the payment, but was dropped. On the in-memory engine, three splits each blocked the loop for 0.4 to 0.9 s with a million outcomes, and for 1.3 to 3.3 s with four million, against 8 to 14 ms with the limit. That exceeds the failover timeout on all replicas at once, and four million is a day at 46 commits per second |
| A background job copies them after the split | It needs a new replicated transfer between two partitions that survives moves and snapshots. Each child would store 26 bytes for every retained commit of all its ancestors |
| A split copies only the commits with rows in both halves | Records list no keys |
| The purge waits for every replica | One dead node of three would fill the other disks |
| A split waits for every replica | No partition of a dead node could split |
| The purge keeps a commit while a participant on other nodes has a replica that was demoted before it | The disks fill at the rate of payments if that replica cannot be replaced, unless a second retention limits it |

**Cost.** A split reads those outcomes on its event loop, several times if they exceed the limit. A model tester measured a pause of 245 ms instead of 50 while it decoded them, so it now copies their
encoded bodies. Each child stores its copy until that has expired.

**Tests.** `TestAcceptedLossListsPaymentThatPrecededTwoSplits` fails without the copy, and `TestMistakeSeeds` no longer accepts a named range in place of an ID.
`TestChildOfBusyPartitionInheritsAllCommitsFromTheTimeThatItStates` and `TestAcceptedLossNamesRangeAndPeriodOfExpiredRecords` check the periods.
The known issue `recover-report-omits-half-payment` shows the expired case, and `TestKnownIssueReportOmitsPaymentLongBeforeSplit` that of the split.
