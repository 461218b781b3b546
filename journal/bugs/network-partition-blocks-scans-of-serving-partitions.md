# Open: a network partition blocks scans of partitions that serve

**Found by** a model tester. It is a cost of the fix of [snapshots under clock skew](backup-has-credit-without-earlier-debit.md), and needs format version 3.

**How it shows.** Two groups of nodes cannot reach each other, while clients reach all and every partition commits. A scan or backup across both groups waits until the cut ends. Its error names the range's last partition, which is healthy.

**Cause.** That partition coordinates the snapshot's instant, and must reach a voter of every other one.

**Why the fix stays.** A backup with a state that never existed is worse.

**Options, not built.** The coordinator could name the silent partition in a retryable refusal. The client could relay the steps, but a slow client would then lengthen the holds.
