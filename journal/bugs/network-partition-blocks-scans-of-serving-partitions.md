# Partly open: a network partition blocks scans of partitions that serve

**Found by** a model tester. It is a cost of the fix of [snapshots under clock skew](backup-has-credit-without-earlier-debit.md), and needs format version 3.

**How it shows.** Two groups of nodes cannot reach each other, while clients reach all and every partition commits. A scan or backup across both groups waits until the cut ends. Its error names the range's last partition, which is healthy.

**Cause.** That partition coordinates the snapshot's instant, and must reach a voter of every other one.

**Fix.** A client that has waited for 500 ms polls the coordinator, and forwards its requests to the silent partitions. The cut's safety does not depend on their route. A relayed hold lasts at most 400 ms, so a slower client fails its attempts instead of stalling payments.

**Test.** `TestSnapshotOpensAcrossNetworkPartition` failed before the fix. The reproduction passes with the current command.

**The error.** The coordinator answers a resent pin with a retryable refusal that names a silent partition, and continues for the first copy. Every client reports that as its last failure. `TestBlockedSnapshotNamesSilentPartition` failed before.

**What remains.** No node can route around a cut that separates all nodes. A client of format version 2 carries nothing between the groups before it has chosen its timestamp, and cannot repeat a failed attempt. Answering it without a cut could give a backup a state that never existed, so it waits; `e2e/knownissues` shows that. The role `reader` may not relay, since it could then advance clocks without a bound.
