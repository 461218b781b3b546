# The report of a loss omits half of a payment (partly open)

**Found by** a model tester, on real processes.

**Symptom.** A payment committed on one partition, a split separated its accounts, and the lower half resumed from before the payment. The credit remained without the debit, and the report named neither the payment nor the upper range. The same happened without a split once the payment's record had expired.

**Cause.** The report finds transactions by their records. A split leaves those in the lower half, and the purge deletes them after the retention. Rows carry no transaction ID, so in both cases the ID is on no surviving disk, and no change to the command can find it.

**What changed.** A split copies the parent's latest commits to the child, up to 768 KiB or about 20,000, and the report lists them. The copy covers whole
windows of 4.3 s, so a partition with more commits than that in one window passes on few or none. The report also names each surviving range that was split off after the lost
commits, and the time before which records have expired, so it says where its list may be incomplete.

**What remains.** Earlier commits, and expired ones, have no ID in the report. These options were not built:

| Option | Assessment, by reasoning |
|---|---|
| A split copies all retained outcomes | It would copy a day of outcomes while the partition waits |
| The purge waits for every replica | One dead node of three would fill the other disks |
| A split waits for every replica | No partition of a dead node could split |
| The purge keeps a commit while a participant on other nodes has a replica that was demoted before it | It looks feasible, and needs the time of the demotion in the descriptor |

**Cost.** A split reads those outcomes on its event loop, several times if they exceed the limit. The child stores the copy until it has expired.

**Tests.** `TestAcceptedLossListsPaymentThatPrecededTwoSplits` fails without the copy, and `TestMistakeSeeds` no longer accepts a named range in place of an ID.
`TestAcceptedLossReportsRangeThatWasSplitOffAfterLostCommit` and `TestAcceptedLossReportsThatRecordsOfLostCommitsHaveExpired` check the warnings.
The known issue `recover-report-omits-half-payment` shows the expired case.
