# A restore into the backup's own cluster misreported outcomes

Found by a model tester, on real processes.

**Symptom.** The target was the original with all rows deleted, or with its disks reverted to their founding. In the first case a payment from after the backup stayed `committed` without its effects. In the second it was `aborted`, and a resent commit from the backup applied again.

**Cause.** A restored cluster recognizes the original's transactions by a tag that it derives from its identity. With the same identity, it took all of them for its own.

**Fix.** `claimCluster` refuses to begin a restore if the identities are equal. A restore that has begun can still be completed. Allowing such a restore was rejected: only the start times in the IDs could then separate the two histories, so the answers would depend on the clocks of the clients.

**Cost.** A restore on the same machines needs empty data directories and `cluster init`.

**Test.** `TestRestoreRefusesClusterWithIdentityOfBackup` in `e2e`.
