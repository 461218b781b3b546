# A new cluster reported the original's commits as aborted before its restore

**Found by** a model tester, among the manual's exceptions.

**Symptom.** Between `cluster init` and `backup restore`, `txn status` answered `aborted` for a payment that the original cluster had committed, and whose effects the restore then brought.

**Cause.** A partition compared an ID's tag with its own only once a restore had reached it.

**Fix.** A home without rows logs its refusal of an unknown ID without the cluster's tag as `expired`. A restore needs an empty cluster, so a home with rows is no target. Doing this for every home was rejected: clients of format version 1 add no tag, and would never get `aborted` for a lost commit. A cluster that was founded at format version 1 is left out, since clients of all versions started untagged transactions there.

**Cost.** A client of format version 1 gets `expired` for a lost commit whose home has no rows. Such a query reads one row on the loop.

**A home with rows** still answered `aborted`, which in a disaster invites a second payment. Clients of format version 1 are no longer served, so the test for rows is gone, and a cluster founded at that version uses the tag of its adopted identity. An ID without the tag and without a record is `expired`, except to a prepared participant (`TestClusterWithRowsReportsForeignTransactionAsExpired`).

**Test.** `TestClusterDoesNotReportCommitOfAnotherAsAborted` in `e2e` failed before the fix. The reproduction passes.
