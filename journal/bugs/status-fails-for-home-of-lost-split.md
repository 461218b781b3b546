# No status for a transaction whose home was lost

**Found by** a model tester.

**Symptom.** After an accepted loss, `txn status` failed with `the cluster has no such partition`.

**Cause.** The client answered `expired` for an absent home only if the ID had another cluster's tag.

**Fix.** It also does so if a leader's descriptor shows a resumption. Programs must be rebuilt for this.

**Cost.** One `Locate` per partition for such a query.

**Test.** `TestStatusOfAbsentHomeIsExpiredAfterLoss` in the simulator.
