# A client could move every partition's clock by decades

- **Found by:** a model tester.
- **Symptom:** a certificate with one read prefix prepared an empty transaction on all partitions, and sent a `Finish` with a timestamp 50 years ahead. All later commits were dated 2076, and `snapshot create --at` failed from then on.
- **Cause:** `Finish` and the steps of a cut accepted the 100 years that guard against an overflow. Only reads, feeds and `previous_timestamp` had the limit of a second, in two constants.
- **Fix:** `Leadership.GetMaxClientTimestamp` is the one limit. A `Finish` above it starts a resolution, which takes the timestamp from the prepare records. A `Cut` from a client's connection is refused above it, and so is a clock in a reply that a client relays, unless a node has signed that timestamp.
- **The signature** followed a failed attempt without one: `TestSnapshotOpensAcrossNetworkPartition` relays a cut between sides whose clocks differ by 20 s. The key is a hash of the founders' tickets, which every node stores and only an administrator can read. A cluster that began at format version 1 has its lineages instead, which are less secret. Only a role that may write every row can send a `Cut` at all.
- **Clocks that are ahead already** differ by their counts of commits, so a limit of exactly the partition's clock would send all their payments through the resolver. A second above that clock would let a client add a second per commit. The limit allows 10 µs above the applied clock, and each such step takes a replication round.
- **Rejected:** verifying every step of a cut by a survey of the other clocks. That is quadratic in the partitions, and never catches up with a clock that runs ahead.
- **Cost:** between leaders whose clocks differ by over a second, which the clamp nearly excludes, a payment's outcome takes one more round, and a cut that a client relays from a node of format version 4 waits for the network.
- **Tests:** `TestClientAdvancesClockByAtMostOneSecond` sends a timestamp in each of seven ways, and five fail without the fix. `TestPartitionAdvancesClockBeyondClientLimit`, `TestSignedTimestampPassesThroughClient` and `TestFinishBeyondClientLimitIsResolvedAtOnce` guard skewed clusters.
