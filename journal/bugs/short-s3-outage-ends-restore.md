# Ten seconds of status 503 ended a restore

**Found by** a model tester, on real processes. Reading and another tester then showed that a restore's task never left a node whose mount hung, or that was cut off from a partition.

**Cause.** A request had three attempts, and a task four, all within about five seconds. A restore's tasks had no stall timeout.

**Fix.** The reads of a restore, on the nodes and in the command, repeat a temporary failure until 10 minutes have passed without a byte. A download continues at its offset, if the entity tag is the same. A network failure is temporary only once the endpoint has answered, so a wrong one still fails at once. After a task's failure, the command waits until it can itself read the destination, and an attempt that gets further resets the count. A task without a step for 15 s moves, and the progress line has the last error.

Retrying whole tasks alone was rejected: with a tenth of the requests throttled, a task of 43,000 objects would hardly ever complete.

**Cost.** While a partition of the target is down, its task moves after 15, 30 and 60 s, and sorts its log again.

**Tests.** The script `short-s3-outage-ends-restore` in `e2e/knownissues` had expected the failure. `TestReadsWithRetriesOutlastOutage`, `TestBrokenDownloadContinuesOnlyWithSameObject`, and `TestRestoreTaskMovesFromNodeWhoseDestinationHangs` in `e2e`.
