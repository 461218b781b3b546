# The report of a loss omits half of a payment (open)

**Found by** a model tester, on real processes.

**Symptom.** A payment committed on one partition, a split separated its accounts, and the lower half resumed from before the payment. The credit remained without the debit, and the report named neither the payment nor the upper range. The same happened without a split once the payment's record had expired.

**Cause.** The report finds transactions by their records. A split leaves those in the lower half, and the purge deletes them after the retention. Rows carry no transaction ID, so in both cases the ID is on no surviving disk, and no change to the command can find it.

**What changed.** The report names each surviving range that was split off after the lost commits, and the time before which records have expired. An operator thus knows what else to reconcile, but still gets no ID. These ways to keep the ID were considered, and not built:

| Option | Why not |
|---|---|
| A split copies all retained outcomes | It would copy a day of outcomes, at every split |
| It copies those that a replica has not acknowledged | They have no bound while a node is down, and the loss of all three replicas remains |
| The purge waits for every replica | One dead node of three would fill the other disks, and the loss of all three replicas remains |
| A split waits for every replica | No partition of a dead node could split, and the loss of all three replicas remains |

**Cost.** None outside the command.

**Tests.** `TestAcceptedLossReportsRangeThatWasSplitOffAfterLostCommit` and `TestAcceptedLossReportsThatRecordsOfLostCommitsHaveExpired` in the simulator. `TestMistakeSeeds` accepts a transaction without a record only if each of its surviving rows is in a named range.
