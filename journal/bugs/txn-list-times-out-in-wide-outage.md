# `txn list` timed out in a wide outage

**Found by** a model tester.

**Symptom.** With 960 unavailable partitions, it failed after 30 seconds.

**Cause.** Each of them occupied one of 128 parallel calls for 2 seconds, twice.

**Fix.** The command finds the leaders with one query per node, and asks only their partitions.

**Rejected.** Without the limit on parallel calls, a client would search for the leaders of all unavailable partitions at once.

**Cost.** One status request per node instead of one `Locate` per partition.

**Test.** `TestTransactionsAreListedDuringWideOutage` in the simulator.
