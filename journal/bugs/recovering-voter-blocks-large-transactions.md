# A voter that could not finish its recovery blocked large transactions

**Found by** a model tester, on real processes.

**Symptom.** The link between two followers was cut, and one of them restarted. A transaction of 8 MiB then hung after 4 MiB until its timeout.

**Cause.** The recovering voter ignored appends, but its node was healthy. Bulk entries waited for a follower that was 4 MiB behind, without a test for progress.

**Fix.** A follower [limits the rate of bulk entries](catch-up-blocks-large-transaction.md) instead of stopping them, and only if its log has advanced within the last second or it is receiving a snapshot. It need not be demoted for that.

**Cost.** The other replicas retain those entries for it, as for an absent one.

**Test.** `TestLargeTransactionDoesNotWaitForVoterWithoutProgress` in the simulator.
