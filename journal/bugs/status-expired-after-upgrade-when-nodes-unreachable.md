# `GetStatus` answered `expired` when no node answered for 3 seconds

Found by a model tester, on real processes.

**Symptom.** In an upgraded cluster, a client that had not cached the home partition and reached no node reported a recent commit with an untagged ID as `expired`.

**Cause.** The router ends a call with `ErrUnknownPartition` after 100 attempts without a route, whether or not a node has answered. `queryStatus` took that as proof that the partition does not exist.

**Fix.** Status queries and the check of a token use `Router.CallUnlessAbsent`. After `ErrUnknownPartition` it sends an empty linearizable read to every partition, and reports `ErrAbsentPartition` only if those cover the key space without the partition. Otherwise it keeps searching until the context ends. Counting only the answered route queries was rejected, because a node that is cut off answers from a stale directory.

**Cost.** A query for a home that does not exist sends one read per partition. It waits while any partition is unavailable, and fails during a restore. Other queries are unchanged.

**Test.** `TestSilenceDoesNotProveThatPartitionIsAbsent` and `TestStatusExpiresOnceAllLeadersConfirmThatHomeIsAbsent` in `client`.
