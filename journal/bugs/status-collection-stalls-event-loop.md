# Collecting the status of thousands of replicas stalled an event loop

**Found by** a model, in a measurement of [wide snapshots](wide-cut-stalls-payments.md).

**How it showed.** With 15,000 replicas on a loop, each round of the placement controller stopped it for 100 to 200 ms.

**Cause.** `CollectStatus` described all replicas of a loop in one callback.

**Fix.** It describes 512 per turn. The last step adds the replicas that have appeared and omits those that are gone,
because a recovery and a node's removal take a missing status for a missing replica.

**Result.** The effect on payments is not shown. With 30,000 partitions on two cores, one run of 12 s had a slowest payment
of 68 ms before and 53 ms after.

**Test.** `TestCollectStatusRunsInStepsAndListsFinalReplicas`.
