# `export` and `backup create` failed after an outage of five minutes

**Found by** a model tester, on real processes.

**Symptom.** Both waited through the outage, and then failed with `snapshot has expired`.

**Cause.** A pin's timeout ran while its partition had no quorum, and so could log no renewal. The leader unpinned as soon as it could commit again.

**Fix.** A serving leader logs each pin's remaining time eight times per timeout. The time for which that timer is overdue no longer counts. A grace period for each new leader was rejected: constant switches would keep a dead client's pin for ever, and a leader without a quorum keeps its term.

**Cost.** A dead client's snapshot outlives its timeout by the length of an outage, during which no row is overwritten. It works before format version 5, and for released commands.

**Test.** `TestRenewedSnapshotOutlastsLongOutageOfItsPartitions` in the simulator had expected the failure.

**Regression.** A model tester found that an abandoned snapshot then never expired while 100 others opened per second. The leader logged no timer while *any* pin was unapplied, and that counted as an outage. It now omits only the timer of a pin whose own renewal is unapplied. `TestAbandonedSnapshotExpiresWhileOthersKeepOpening` fails without that.
