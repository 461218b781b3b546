# A stop of the whole cluster took 8 s longer beside silent machines

A model tester suspected it from reading. The simulator then showed it.

**Symptom.** All 30 nodes got SIGTERM, and the machines of the metadata replicas went silent within a second. Half or more of the others exited after 10 s.

**Cause.** A node [retries its receipt](metadata-failover-outlasts-receipt-timeout.md) for 8 s if enough metadata replicas may be running. It counts those that it does not monitor, which in a large cluster are all.

**Fix.** It also needs a reachable peer that has not announced its exit. Without one, no partition of the node can serve in its absence.

**Cost.** None was found. A stop that reaches a node over 2 s before its peers can still take the documented 11.5 s.

**Test.** `TestStopOfWholeClusterDoesNotRetryReceipts` fails without the fix.
